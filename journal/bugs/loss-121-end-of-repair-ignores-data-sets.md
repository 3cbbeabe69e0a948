# The end of a repair ignores data sets, tokens and failure domains

**Found by** an independent test of the operator's tools and one of records, run by a model.

**Symptom.** Three disks were replaced one at a time, each after the documented metric had returned to 0, and a data set was destroyed. The metric was also 0 while
half of a run's outputs had both copies in one failure domain.

**Cause.** The metrics and the status page read only runs. `is_degraded` counted copies where the repair counted their domains.

**Fix.** `has_confirmed_copies` counts domains for the status, thinning and the listed holders of a slice. `describe_holders` judges the records of runs, data sets and tokens alike, against the group
that the reconfiguration would choose. One survey of the data sets serves `input list`, the page and `/metrics/cluster`.

**Rejected.** A new metric for data sets. Existing alerts and scripts would have kept the wrong sum, so the parts count in `degraded_inputs`, and the records in `degraded_records`.

**Cost.** Each scrape of `/metrics/cluster`, and each full listing of the page, asks every storage node for the pins of every data set, 16 data sets at a time.

**Tests.** `tests/cluster/test_end_of_repair.py`, `SliceReplicatorTest`, `test_data_sets_and_records_that_await_a_repair_have_warnings`.
