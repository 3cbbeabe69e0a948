# A transient refusal of a removal advised deleting an intact run

**Found by** an independent test of drains and removals, run by a model.

**Symptom.** With 15,000 stored runs, `cluster remove` failed for one to two minutes after a restart of all nodes or another removal. Its error ended with "Or delete the run".

**Cause.** A copy counts only once it is confirmed under its node's current boot ID. Confirming or replacing all copies outlasts the default `--retry-timeout`.

**Fix.** The error names that cause, and advises a drain or a longer `--retry-timeout`. It no longer advises a deletion.

**The timeout.** The command did not extend its timeout while the repair progressed. It now counts the runs that have passed its own check, and a transfer in progress
([promise-401](promise-401-slow-copy-counts-as-no-progress.md)). On five processes with 16,327 runs, a removal directly after a restart of all nodes succeeded in 85 s with `--retry-timeout 30`.

**Tests.** `RemovalTest.LastNodeWithASavedBlobIsRemovedOnlyOnceThatIsCopied` checks the advice. The trial with thousands of runs takes minutes, and is no test.
