# The problem's digest depends on the validating node

**Found by** a review of the design of CPU classes, made by a model.

**Symptom.** One job with a stated `cpu_class` gets two values of `problem_sha256` through two nodes, if the model's Lipschitz bound differs there in its last bit. A resource limit stands for the CPU in the
test, because the sandbox passes on no `GLIBC_TUNABLES`. Each digest still has one result, and a repeated request ID is recognized.

**Cause.** The bounds are part of the digest, and any node validates.

**Fix for a class with a storage node.** If the live storage nodes have several classes, the client sends the job to those of the run's class: the stated or inherited one, or else that with the most slots.
Such a cluster's validations use fewer nodes. If the client cannot reach one, a submission takes 6 s longer; if the class's only node is paused, it fails sooner than in 0.5.0, which accepted it until that node counted as dead. `test_problem_digest_does_not_depend_on_the_client_s_node` shows it.

**Still open** if no storage node of the class is live, for an HTTP request to a node of another class, and for a queued continuation, which a holder of its record completes.
An independent test of this fix, run by a model, found one more form, wrong-763: `plan` sends all its jobs in one request, to a node of the first job's class. Their submissions have the right digests. One request for each class would lose the joint forecast, and was not built.
No node can compute the class's value while the class has no machine, and a night is submitted then by design. So the only fix is the last option below.

| Option | Why not |
|---|---|
| Leave the bounds out of the digest | They decide which iterate is accepted, so one digest would have two results. |
| Round them up to fewer bits | Two neighbouring values can lie on both sides of any rounding boundary. It also makes L = 1 + 2^-52 much larger, and changes every plug-in's digest. |
| Validate on the run's class | That class may have no node until the night. Completing the problem on a compute node at the start would work. It needs a task that runs before the run has a definition, and would make every such digest provisional. It is not built. |

**Test.** `test_problem_digest_does_not_depend_on_a_live_node_of_its_class`, which is expected to fail.
