# A transient refusal of a removal advised deleting an intact run

**Found by** an independent test of drains and removals, run by a model.

**Symptom.** With 15,000 stored runs, `cluster remove` failed for one to two minutes after a restart of all nodes or another removal. Its error ended with "Or delete the run".

**Cause.** A copy counts only once it is confirmed under its node's current boot ID. Confirming or replacing all copies outlasts the default `--retry-timeout`.

**Fix.** The error names that cause, and advises a drain or a longer `--retry-timeout`. It no longer advises a deletion.

**What remains.** The command does not extend its timeout while the repair progresses, so it fails although the same command succeeds later.

**Tests.** `RemovalTest.LastNodeWithASavedBlobIsRemovedOnlyOnceThatIsCopied` checks the advice. The remainder needs thousands of runs, and has no test.

**A further attempt.** The removal now counts the runs that have passed its own check, and a transfer in progress ([promise-401](promise-401-slow-copy-counts-as-no-progress.md)).
In the simulator, five nodes with 3,000 runs restarted together, and a removal then ended within 16 s, without a stall.
