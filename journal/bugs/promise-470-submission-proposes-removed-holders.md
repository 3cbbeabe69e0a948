# A submission fails with `record_lost` after a concurrent removal

**Found by** one of 300 seeds of `TwelveOfFourteenNodesAreRemovedDuringACreation`, once [test-106](test-106-record-lost-exemption.md) was narrowed.

**Symptom.** Most nodes were removed while a submission stored its inputs. Nothing was interrupted, but the run was created and at once failed with `record_lost`.

**Cause.** The value had the holders from before the inputs' distribution. Its first phase passed, since all surviving ones had answered.

**Fix.** A new value is not proposed if most of its holders are retired. The client gets 503, and its repetition chooses new holders.

**Test.** `RemovalTest.SubmissionProposesNoHoldersThatWereRemovedWhileItStoredItsInputs`.
