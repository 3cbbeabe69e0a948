# promise-32: small errors of `cluster up` and `cluster status`

**Found by** an independent test of the operator's tools, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Removed nodes counted as ready. | Their processes had not exited yet. | The roster decides. |
| A refused `cluster up --nodes` of a copy added nodes to it. | The check followed the extension. | It precedes it. |
| A command that was killed during the founding left node 0 without seeds. | Only that command restored them. | Every `cluster up` does. |
| `cluster status` named no cause for a node with a failing disk. | It ignored `disk_full`. | It prints a line. |

**Cost.** None.

**Tests.** `tests/cluster/test_cluster_commands.py`, and `test_node_without_free_inodes_gets_no_work_until_it_has_some`.
