# What a token or a model can reach by design

**Found by** a review of the documents, made by a model. `tests/known_issues/test_trust_limits.py` shows each limit.

## security-101: a model without isolation reads the node's files

With `allow_job_code` and `isolation = "none"`, an analyst's code runs as the node's user, to whom the kernel gives the key's file. No fix was built, for these reasons:

| Option | Why it is no fix |
|---|---|
| Another user ID, or a mount namespace | A node has `none` because it lacks both. With user namespaces, the default level already hides the key. |
| Landlock, to deny the cluster's directory | It has only rules that allow. Allowing each sibling along that path would deny any that is created later, and the model could still write the user's programs and login scripts, which later run with the key. Denying those too is a sandbox, and ends what `none` promises. |
| Refusing an analyst's code on such a node | The operator has asked for it with two keys, neither of them the default. It is the only way to run a job's own model in most containers. |

## security-103: tokens share all runs, names and temporary space

No fix was attempted. The roles are documented as limits of changes, not of reads, and each part needs a new feature that would break documented use:

| Limit | A fix needs | It would break |
|---|---|---|
| All tokens read all runs | An owner's filter on lists, blobs and logs | The `viewer` role, and continuing a colleague's run |
| Shared request IDs and data set names | A namespace for each owner | Every stored run ID, which is derived from the request ID, and shared data sets |
| A model can fill `TMPDIR` | A quota, which an unprivileged node can set only on a tmpfs | Launches that are larger than the node's memory |
