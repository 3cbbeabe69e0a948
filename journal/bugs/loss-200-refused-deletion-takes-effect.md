# A refused deletion of a data set is executed later

**Found by** an independent test of client histories, run by a model.

**Symptom.** Every `DELETE` got 409. After the last run was gone, a paused holder resumed and deleted the data set.

**Cause.** The request went to the holders although the lookup had found a run, and each holder evaluated the references anew.

**Fix.** The answering node refuses such a deletion itself. One that it sends carries the count of reference changes, which only grows. The API looks up the runs in a request of its own, since a compute node repeats each request.

**Cost.** A deletion that a submission overtakes gets 409, even if that run is gone again.

**Test.** `DataSetTest.RefusedDeletionHasNoEffectAfterTheLastRunIsDeleted`, which replaces a race of real nodes.
