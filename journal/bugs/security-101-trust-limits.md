# A model without isolation reads the node's files

**Found by** a review of the documents, made by a model. `tests/known_issues/test_trust_limits.py` shows it.

With `allow_job_code` and `isolation = "none"`, an analyst's code runs as the node's user, to whom the kernel gives the key's file. No fix was built, for these reasons:

| Option | Why it is no fix |
|---|---|
| Another user ID, or a mount namespace | A node has `none` because it lacks both. With user namespaces, the default level already hides the key. |
| Landlock, to deny the cluster's directory | It has only rules that allow. Allowing each sibling along that path would deny any that is created later, and the model could still write the user's programs and login scripts, which later run with the key. Denying those too is a sandbox, and ends what `none` promises. |
| Refusing an analyst's code on such a node | The operator has asked for it with two keys, neither of them the default. It is the only way to run a job's own model in most containers. |
