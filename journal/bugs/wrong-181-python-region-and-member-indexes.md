# Python selects another region, or another member

**Found by** independent tests of the clients, run by models.

**Symptom.** `region={"x_index": "12"}` selected the indexes 1 to 2. After the deletion of member 0, `ensemble[0]` was member 1.
An ensemble that was submitted again with a further key in `values` had NaN as that coordinate of its earlier members.

**Cause.** A string is a sequence. The list had only the members with runs. A member stores only the keys that its first submission varied.

**Fix.** A string is one value. A member without a run keeps its index, and raises `RefusedError` when it is used. `fetch` takes a missing setting from the member's stored job;
a key that only job files have stays NaN.

**Test.** `test_index_of_a_region_may_be_text` in `python/tests/test_python_threads.py`, `test_deleted_member_keeps_its_index` in `tests/runs/test_run_selection.py`,
`test_repeated_ensemble_has_the_settings_of_its_earlier_members` in `tests/cli/test_destinations.py`.

## Keys that only job files have

A repeated submission now adds its settings to the run's record. They are stored beside the job, whose hash covers the first ones (`record/ensemble_membership.h`). A retry gets them from the earlier runs of its member.

**Cost.** One decision for each member that gains a setting. **Test.** `test_repeated_ensemble_has_every_setting_of_its_earlier_members` in `tests/runs/test_ended_runs.py`.
