# The cost of ended runs, and the limit on active ones

Measured on six local nodes of a heavily loaded 32-core host, with data on tmpfs and 2,000 ended runs
of one slice. Each figure is one run. A status's messages are the difference between two 5 s windows of
`sent_messages_total`, which is noisy by about 80.

| | No ended run | 2,000, before | 2,000, after |
|---|---|---|---|
| Messages for one status | 45 | 13,902 | 45; a second run gave -28 |
| Idle CPU per node, over 15 s | 0.15% | 8.3% | 0.16%; 0.14% |

## Status

The forecast listed every run, at one quorum read each. It now lists the runs that the catalog calls
active. This alone accounts for the first row. Caching ended runs was rejected: their degraded slices
and holders still change. A full list and `/metrics/cluster` therefore still read every record.

## Idle CPU

Every record got four ticks a second. One whose run has ended now suspends them when an advance leaves
nothing pending. This alone accounts for the second row. Ticking ended records in rotation was rejected
without a trial, since it would delay repairs in proportion to the history. A membership change or an
expiry still visits every record once.

## The limit

Each node counted its own catalog, which lacks the runs being created. The test sends 400 submissions
from 100 threads against the limit of 256.

| Design | Admitted | Remark |
|---|---|---|
| Each node's catalog | 302 | |
| A reservation from the first node that is not late; 1 s timeout | 258 | Under load the nodes probably disagreed on that node, or timed out. |
| From the first unsuspected node; 3 s; none for an isolated submission | 256 | Chosen. The last reservations wait 1 s for unreserved runs to be published. |

Asking all neighbours for their pending submissions was not built: it is exact only up to 17 nodes, and
a large burst refuses itself entirely.

Reserving for every submission makes an ordinary one wait for a node that may just have died. Its extra
call also changed the simulator's random sequence, and `LinkDefectTest` then took 116 s against its limit
of 99 s, and two of 500 seeds stalled. In the one examined, a node with hung workers kept a stolen solve
while its idle lender only offered a hedge. The chosen design does not produce those sequences; it fixes
neither weakness.

## Request bodies

500 unfinished JSON bodies of 1 MiB ended a node with a data limit of 400 MB. With one budget of 32 MiB
its peak resident size is 57 MB. Bodies up to 32 KiB are exempt, and a blob falls back to a buffer of
that size, so slow clients block neither submissions nor uploads.
