# The repeated import of a lost data set could be deleted while its runs needed it

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A recovery kept runs, but not the record of their data set. After the documented import, `input delete` removed the parts that they needed, and their continuations were refused.

**Cause.** The import gets the name's next ID. The runs keep the lost one, and a deletion looked only at the new record's references.

**Fix.** A data set cannot be deleted while a run may need an earlier, lost ID of its name. That is the check that the deletion of the lost ID itself already had. A continuation replaces a lost data set by a complete one with the same series.

**Rejected.** Recreating the lost record in the recovery: no disk has its name or content, an import of other content would take over its runs, and a record can also be lost without a recovery.

**Limit.** `input list` does not count the earlier runs. They do not protect an import under another name, and the surviving parts of a lost data set get no repair before the import. A retry of such a run still names the lost ID.

**Cost.** An import of other content under that name also stays until the runs are deleted. A continuation of a run with data sets lists the data sets once.

**Tests.** `test_repeated_import_of_a_lost_data_set_serves_its_runs`.
