# An ensemble lacks members, and cdo cannot read its file

**Found by** independent tests of the clients and of the queue, run by models.

**Fixed.** A member that was first submitted alone stayed missing after the submission of its ensemble, since the run kept its first job. That submission now stores the membership beside the job
(`record/ensemble_membership.h`). Test: `test_ensemble_includes_a_member_that_was_submitted_alone`.

**Fixed.** The cluster groups runs by ensemble ID and owner, so that no analyst can add a run to another's ensemble. That split an ensemble that varies `owner`.
A node now sets `has_varied_owner` if the cluster's token submits a member with that setting, and the owners of such members form one group. A named token cannot set it.
For a stored ensemble, repeating the submission with its request ID sets it. Cancelling such an ensemble needs an operator, since it needs the right to cancel each member.
Test: `test_ensemble_has_the_varied_owners_and_no_other`.

**Open.** cdo reads at most time, level and two horizontal dimensions, with time first. An ensemble's variables have `member` first, and its state has five dimensions (`tests/known_issues/test_ensemble_members.py`).
No safe fix exists: a layout with four dimensions, such as one variable per member, would break every program that reads the documented dimension. Each member can be fetched alone, as the manual now says.
