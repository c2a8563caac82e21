# 3064: The metrics of single volumes need a token

**Problem.** An independent test, by a model, read every tenant's volumes and their use from the manager's metrics, with no login. `init` with a host name serves those on every interface, and the guide said that they name no volumes. Gateways gave the names and the I/O of their attachments.

| option | why not |
|---|---|
| Label the series by the volume's id | Anybody could still watch each volume's use and I/O, and a tenant knows its neighbours by their host. |
| A switch that turns the names on | An operator who needs them would again give them to everybody. |
| Serve names only on loopback | Prometheus runs elsewhere, and a local proxy would undo it. |
| A token of the HTTP API | Gateways cannot check one without the manager, and an admin's token may do anything. |
| A login for all metrics | Every existing alert would go blind at the upgrade. |

**Decision.** One token in a file, which Prometheus sends by its own `authorization` setting. The encoder drops each metric that has the label `volume` or `tenant` unless the scraper has shown it, so no role's code can forget the check.
A wrong token gets 403, so that a mistake shows as a failed scrape and not as missing series.

**Limit.** Metrics are plain HTTP, so whoever can read the scraper's traffic gets the token, as well as the figures.

**Test.** `only_a_scraper_with_the_token_learns_of_tenants_and_volumes`.
