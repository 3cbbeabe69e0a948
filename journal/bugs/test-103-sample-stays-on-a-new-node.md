# A node that had just joined repeated its sample itself

**Found by** the CI: `test_sample_is_repeated_on_another_node` failed in one of two full runs, although its set-up had
[already been changed](sample-in-a-new-cluster.md) for that.

**Symptom.** Both solves of a sample ran on one node, so a model that differs between hosts would have passed it. Without the test's two
warm-up runs, that happened in 5 of 150 repetitions. In each of the three whose logs were read, the cluster had taken 4 s to form instead of 0.1 s, and the slice's owner had joined last.

**Cause.** `push_repetition` chose among the node's neighbours, and those are chosen in a tick. A node that joins in a tick has none until the next, 1 s later at the test's heartbeat interval.
The earlier guess, that a rumor was missing, was wrong: the warm-up runs only used up part of that second. In a large cluster with several CPU classes, no neighbour need have the run's class either.

**Fix.** The repetition goes to any member that can solve the run.

**Cost.** Up to four connections per run to nodes that are no neighbours.

**Test.** The same test, with its warm-up removed and its assertion unchanged. It passed 150 of 150 repetitions, three of them with the slow formation.
Repeating the unchanged test 160 times on 0.5.0 had shown nothing.
