# A command model with short launches was given to a gang

**Found by** `test_submission_without_its_input_blob_is_refused`, which got 503 because an earlier test had left a model fault on its node.

**Symptom.** Each node logged "a command model has no request of kind=7", and then took no work of that model for a while. The runs completed, with the right files.

**Cause.** A sequential run whose solves are shorter than five transfers keeps its state on a gang of one slot. A command model cannot serve as a member, but only
those with several ranks were excluded. The tests' runs of four slices escaped, until a run's last three slices began to use the gang too.

**Fix.** No command model asks for a gang. It is [resident](../resident-runs.md) by other means. **Test:** `test_short_launches_start_no_gang`, which also fails at 4c503835.
