# `verify --serial` fails a correct run if the client's cached bundle changes

**Found by** an independent test of the fix of [wrong-720](wrong-720-corrupt-unpacked-bundle.md), run by a model.

**Symptom.** A file of the client's unpacked layer changed during the serial solve. The command reported a true error above the bound.

**Cause.** Unlike every other solve, this one never checked the model's files.

**Fix.** It checks them at its end, and reports damage as an error of the client.

**Test.** `test_damage_during_a_verification_does_not_count_against_the_run`.
