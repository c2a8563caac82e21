# 2869: UPGRADING did not say how a host runs both gateways

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** UPGRADING did not say how a host runs both gateways.

**Cause.** The package has one unit.

**Fix.** It has a section on that.

**Test.** None in CI. It was run once, without systemd.
