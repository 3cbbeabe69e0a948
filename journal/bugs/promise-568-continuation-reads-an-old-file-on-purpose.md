# A continuation that reads an old restart file on purpose is refused

**Found by** an independent review of the fix of wrong-520, run by a model.

**Symptom.** A model whose outputs are anomalies from its first snapshot cannot be continued at the end of a year.

**Cause.** Its first slice behaves as that of a model that opens an old file by mistake, and no launch can cross its start.

**Fix.** A later restart can be crossed. The check launches slices until one writes a file of the ignored series, and compares the restart after it with one launch.
If they are equal, and that restart ignores the newest file too, the model does so on purpose.

**Cost.** Up to 15 slices and a few probes, only for a continuation that would have been refused. It still is refused if no such restart occurs within 12 slices, or the model cannot run that far:
nothing then tells it from a mistake. The predecessor's evidence would, but a continuation gets only the state, whose bytes must not depend on a check.

**Test.** `test_model_that_reads_its_first_snapshot_can_be_continued`.
