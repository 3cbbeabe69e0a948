# hang-26: each slice waited 60 s if no gang member could start

**Found by.** Three independent tests, of the core, the clients and the operator's tools, each run by a model.

**Symptom.** With an unreadable key or changed model files, a run saved one slice a minute, without a `stall_cause`.

**Cause.** Only a failed attempt counted towards the fallback, and members that die while starting begin none. Each
slice waited for the start timeout.

**Fix.** A member's failed start counts like a failed attempt if the gang has no other started member.

**Cost.** None.

**Test.** `test_run_completes_although_no_member_can_start`.
