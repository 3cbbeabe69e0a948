# loss-27: the upgrade failed unfinished runs of example models

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** Unfinished runs of `plate`, `soil-heat` and `plume` from 8fb0f03 failed with `version_changed`.

**Cause.** `parareal_add_model` had gained `-Bsymbolic-functions`, and a plug-in's bytes are its identity.

**Fix.** The option is removed, since the loader now binds a plug-in's own functions. Five of the six examples again equal
the release's files. `plume` has a corrected source, so the changelog says to let its runs end.

**Cost.** None.

**Test.** None in CI, since the bytes depend on the compiler. A live upgrade with an unfinished run of `plate` passed.
