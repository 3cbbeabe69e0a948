# The MITgcm recipe was refused with floats

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** MITgcm's exp4 with `pkg/flt` failed the split check: a pickup had 3816 bytes instead of 3744.

**Cause.** The recipe of promise-141 read and wrote one name, and MITgcm does not truncate a pickup that shrinks.

**Fix.** The recipe reads `pickup*.start*`. For that, `read` may have as many `*` as `write`.

**Rejected.** Pickups that are named after their step: calendar dumps do not write them.

**Cost.** None.

**Test.** `test_rule_with_two_wildcards_renames_the_start_state`.
