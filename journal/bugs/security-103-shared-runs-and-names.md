# Tokens share all runs, names and temporary space

**Found by** a review of the documents, made by a model.

No fix was attempted. The roles are documented as limits of changes, not of reads, and each part needs a new feature that would break documented use:

| Limit | A fix needs | It would break |
|---|---|---|
| All tokens read all runs | An owner's filter on lists, blobs and logs | The `viewer` role, and continuing a colleague's run |
| Shared request IDs and data set names | A namespace for each owner | Every stored run ID, which is derived from the request ID, and shared data sets |
| A model can fill `TMPDIR` | A quota, which an unprivileged node can set only on a tmpfs | Launches that are larger than the node's memory |

**Test.** `test_analysts_have_their_own_runs_and_request_ids`, which is expected to fail.
