# An ensemble lacks members, and cdo cannot read its file

**Found by** independent tests of the clients and of the queue, run by models.

**Fixed.** A member that was first submitted alone stayed missing after the submission of its ensemble, since the run kept its first job. That submission now stores the membership beside the job
(`record/ensemble_membership.h`). Test: `test_ensemble_includes_a_member_that_was_submitted_alone`.

**Open.** The cluster groups runs by ensemble ID and owner, so that no analyst can add a run to another's ensemble. An ensemble that varies `owner` is therefore split (`tests/known_issues/test_ensemble_members.py`).
cdo reads at most time, level and two horizontal dimensions, and an ensemble's state has a fifth. Each member can be fetched alone.
