# Reports of changes, and reviews in turn

**Problem.** [Entry 1850](1850-the-manager-in-a-fleet.md) left a draft without tests. In it a server's report lists only the volumes that have changed, and a tick reviews 1,024 volumes and not all.
With 40,000 volumes, each then has its turn once in 20 s.

**Outcome.** The draft is in the product, with the corrections below. All were found by reading, and none was timed.

| fault of the draft | correction |
|---|---|
| A holder counted as silent since the last review that had found it in touch, which could be 20 s before it fell silent. | Silence begins at the first review that finds it. |
| A volume that had been told to leave its log, or whose server was down or had restarted, waited for its turn. | Such volumes are *awaited*, and have turns of their own. |
| Every awaited volume was reviewed in every tick. After a power cut that is all of them. | Those turns are bounded too. |
| A restored manager reads one request on the link of a server that it does not know. It refused the changes, and the whole report then waited 5 s on that link. | That refusal makes the server dial again. |
| An admission, a revocation and each page of a recovery waited for a fleet's least interval between reports, 600 ms. | Only records do. |
| A recovering manager measures no space. A volume that was created just after `resume` was placed by that empty measure. | It is measured then. |

## How it is tested

The servers in the manager's stories abridge their reports with the product's own code. At every response that permits changes, the manager's picture of the server must equal the server's whole report.
So every story of a restart, a restore or a liar tests the scheme. Three mutants break its rules, and a fourth makes nobody awaited.

## Wrong guess

**That reports of changes lift the limit of 2,700 to 11,000 volumes for a server.** The first report on each link is whole, and so is every report while the server has a record that the manager lacks.
Each must fit one frame. Pages would lift the limit, but the manager takes a missing volume for a discarded one, and so could act on none before the last. That is not built.
At the design target a server has about 1,200 volumes at 4+2 and 2,400 at 8+4, with one shard of each or none.
