# When the status page calls a cluster healthy

After 16 of 24 nodes were killed the page showed 24 / 24, and after a pause of its own node it showed
nothing for 60 s. It loaded nodes and runs together, so a 503 for one discarded the other, and it knew of
staleness only through a failed request.

| Option | Outcome |
|---|---|
| A short request timeout | Not built. A list that waits for dead holders or reads a long history would never finish. |
| Fail over to another node | Not built. Each node is another origin with its own certificate warning, and the content security policy allows one origin. The banner links to other nodes. |
| One poller per source, checked against the clock twice a second | Chosen. Data is stale once its refresh is overdue, whether the request hangs, the tab was hidden or the computer slept. |

Reordering table rows dropped the keyboard focus although the rows were reused, so the table restores it.

One colour scale for a whole run made a generated basin look uniform: its seasons span 6 K and one state
0.6 K. The scale stays fixed by default, and a checkbox fits it to one state.

The browser test that drains every node found a fault in the record. A live draining holder left while
a dead one stayed, until one of two holders was alive and the run was unavailable. A live holder now
leaves only if a live majority remains.
