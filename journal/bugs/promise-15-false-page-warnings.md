# promise-15: the status page warned on a healthy cluster

**Found by.** A test of the page in a browser, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A run was overdue after 8 minutes behind a higher priority. | Only its last save counted. | The time counts from the end of the last run of a higher priority, unless that is stalled. |
| A drained, stopped node was "Down" after a reload. | The drain status takes 2 s, and a new record names the node briefly. | A draining node is down once it has been dead for 30 s without being safe to stop. |

**Cost.** A node that dies early in its drain is shown as down up to 30 s later. No run is overdue while one of a higher priority runs.

**Open.** Twelve equal runs on 8 slots show one finish time, but eight end a third sooner. No fix has been tried: the forecast would have to track which runs hold the slots, and the time that it shows is the latest finish.
The alternative, rotating the slots among equal runs so that they do end together, would move resident states and delay the eight without advancing the four.

**Tests.** `test_run_behind_a_higher_priority_is_not_overdue` and `test_drained_and_stopped_node_is_not_down_after_a_reload`.
`test_equal_runs_end_together` shows the open part.
