# The problem's digest depends on the validating node

**Found by** a review of the design of CPU classes, made by a model.

**Symptom.** One job with a stated `cpu_class` gets two values of `problem_sha256` through two nodes, if the model's Lipschitz bound differs there in its last bit. A resource limit stands for the CPU in the
test, because the sandbox passes on no `GLIBC_TUNABLES`. Each digest still has one result, and a repeated request ID is recognized.

**Cause.** The bounds are part of the digest, and any node validates.

**Fix for a class with a storage node.** If the live storage nodes have several classes, the client sends the job to those of the run's class: the stated or inherited one, or else that with the most slots.
Such a cluster's validations use fewer nodes. If the client cannot reach one, a submission takes 6 s longer; if the class's only node is paused, it fails sooner than in 0.5.0, which accepted it until that node counted as dead. `test_problem_digest_does_not_depend_on_the_client_s_node` shows it.

A `plan` of several classes was another form, [wrong-763](wrong-763-plan-of-several-classes.md). A queued continuation is completed by the owner of its slice 0, which has the class that it has inherited:
six of them, submitted through both classes, had the digest of a later submission.

## What remains

**The run's class has no live storage node, or the run has no class yet.** The second includes a continuation that is queued behind such a run. A fix needs a new stored format:

1. A night's jobs are submitted before its machines exist, so no node can compute the class's bounds then. Refusing them would end that documented use.
2. So a node of the class must replace the bounds later, and the record must say whether that has happened, also after a restart or a recovery.
3. A stored job can say only that it awaits its predecessor or its class (`compute_definition_hash`, `is_provisional`). One with a stated class has neither mark, and any change of it counts as `duplicate_run`.
   The class of the other is decided by a holder of the record, which runs no model, and that decision removes the mark.

**An HTTP request to a node of another class**, while the class has a live storage node. A refusal with 503, naming that node, was built and tried on two nodes of two classes. The submission then had one digest.
But a client that knows one node could no longer submit any job of the other class, although most models' bounds are equal on both, and `plan` of two classes failed on every node after 30 s. It was not kept.
Passing the validation to another node would need a new request between nodes, and was not built. Such a client can read the nodes' classes from `/v1/cluster`.

| Option | Why not |
|---|---|
| Leave the bounds out of the digest | They decide which iterate is accepted, so one digest would have two results. |
| Round them up to fewer bits | Two neighbouring values can lie on both sides of any rounding boundary. It also makes L = 1 + 2^-52 much larger, and changes every plug-in's digest. |
| Compute them in a second instance, with libm's baseline code | In glibc 2.36, `exp` without FMA differs for 620 of a million arguments, so digests would change on clusters of one class too. BLAS and NumPy have their own selection, and each validation would create the model twice. |

**Test.** `test_problem_digest_does_not_depend_on_a_live_node_of_its_class`, which is expected to fail.
