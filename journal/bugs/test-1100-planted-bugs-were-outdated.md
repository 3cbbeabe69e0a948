# test-1100: two planted bugs were outdated

**Found by** the first run of `scripts/check-planted-bugs` since 0.5.0, by a model.

**Symptom.** The script stopped before its first check, since `stale-iterate-taken-as-new` no longer matched its source. With that corrected, it
detected 83 of 84, and missed `mode-change-without-a-majority`.

**Cause.** CI does not run the script. The missed mutation removed the majority of the present roster, but 45eae44b had added a second condition, a quorum of
the settled roster. In the test's cluster both rosters are equal, so the mutant still required a majority.

**Fix.** That mutation now removes both conditions, and its unchanged test detects it. No planted bug removes only one of them.

**Test.** `tests/docs/test_planted_bugs.py` checks that each mutation matches its source. It does not build the mutants.
