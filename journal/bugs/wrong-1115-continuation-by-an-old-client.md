# A client of 0.5.0 continued a state that lacked a file

**Found by** an independent review of the fixes of command models, run by a model. It is a form of wrong-430.

**Symptom.** Upgraded nodes accepted that client's continuation of a run of 0.5.0, and it completed with 12 instead of 1012.

**Cause.** They took any `initial_state_description` for the declaration `unverified`, and that client always sends one.

**Fix.** The declaration is an empty description, as documented, or one with `allows_unverified`, which the client sets. That description is never stored.

**Cost.** That client cannot continue such a run. If it continues a fetched slice directory, the nodes know no predecessor, and take its files like those of a `new_chain`.

**Test.** `PredecessorTest.CommandRunThatMayLackRestartFilesNeedsADeclaration`.
