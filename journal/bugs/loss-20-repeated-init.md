# loss-20: repeating `cluster init` reset `failure_domain`

**Found by.** An independent test of earlier tests' leads, run by a model.

**Symptom.** After a host was added as documented, 15 of 72 new slices had both copies in one rack.

**Cause.** The command wrote every host's `parareald.toml` again, without the operator's edits.

**Fix.** An existing file keeps its values. A warning names each key that differs from what the command would write.
Merging was rejected: an edit cannot be told from an option that has changed.

A test of this fix found that a kept list of one seed let a reinstalled first host found a second cluster. The seeds now grow
with the hosts.

**Cost.** To apply other options to an existing host, its file must be deleted first.

**Test.** `test_repeated_init_keeps_edited_configuration_and_reports_it`.
