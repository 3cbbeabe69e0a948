# A recovery from a minority of the disks misses an acknowledged request

**Open.** Found by a review of the documents, run by a model.

**Symptom.** Two of three nodes acknowledge a submission while the third is down. `cluster recover` of only the third does not know that run.

**Why no fix exists.** That disk has the same bytes whether or not the submission was made. Acknowledging only what every node has stored would end the availability of guarantee 7.
The report names the absent nodes, and a later `--merge` of any of their disks returns the run. A release before 0.5.0 cannot be changed to read `needs_recovery`.

**Test.** `test_recovery_from_one_of_three_disks_knows_every_run`, which is expected to fail.
