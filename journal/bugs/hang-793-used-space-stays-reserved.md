# hang-793: used space stays reserved for snapshots, and at a submission

**Found by** an independent review of the fix of [hang-564](hang-564-used-reservation-stalls-command-runs.md), run by a model.

**Symptom.** Beside a held run that had saved 22 of 28 slices with snapshots, a tiny command run still waited. A job that was submitted only then was refused, with 92 MiB free and 24 MiB still to be written.

**Causes.** The lowered reservation omitted only the saved slices' states. Reservations are lowered only while a command run has started.

**Fix.** The reservation also omits the saved slices' diagnostics, at their real sizes, and their checkpoints and iterates.

**Open.** The refusal, which names its cause and ends with the other run. No fix has been tried. Lowering the reservations whenever space is scarce would end it, but admission would then compare them
with samples of the free space that are up to 2 s older, and could admit more than fits.

**Tests.** `test_tiny_command_run_completes_beside_a_run_that_has_used_its_reservation[snapshots]`; `tests/known_issues/test_used_reservation.py` is an expected failure.
