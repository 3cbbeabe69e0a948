# The problem's digest depends on the validating node

**Found by** a review of the design of CPU classes, made by a model.

**Symptom.** One job with a stated `cpu_class` gets two values of `problem_sha256` through two nodes, if the model's Lipschitz bound differs there in its last bit. A resource limit stands for the CPU in the
test, because the sandbox passes on no `GLIBC_TUNABLES`. Each digest still has one result, and a repeated request ID is recognized.

**Cause.** The bounds are part of the digest, and any node validates.

**Not fixed.**

| Option | Why not |
|---|---|
| Leave the bounds out of the digest | They decide which iterate is accepted, so one digest would have two results. |
| Round them up to fewer bits | Two neighbouring values can lie on both sides of any rounding boundary. It also makes L = 1 + 2^-52 much larger, and changes every plug-in's digest. |
| Validate on the run's class | That class may have no node until the night. Completing the problem again at the start, as for a queued continuation, would work, and make every such digest provisional. It is not built. |

**Test.** `test_problem_digest_does_not_depend_on_the_validating_node`, which is expected to fail.
