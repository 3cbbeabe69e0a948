# security-2: a second rotation kept the old key and token

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** Every command of the second rotation succeeded, and deployed the same secrets again.

**Cause.** The procedure generated credentials in `new/` and left it there. `cluster init` silently keeps the
credentials of an existing directory, which adding a host needs.

**Fix.** The procedure uses a new temporary directory, and removes it. It also replaces the copies under
`cluster/hosts/`, from which a reinstalled host would have got the old secrets. `cluster init` warns when it keeps
credentials.

**Cost.** None.

**Test.** `test_each_documented_rotation_replaces_every_secret` runs the runbook's own text twice.
