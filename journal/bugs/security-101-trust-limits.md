# What a token, a model or a local process can reach by design

**Found by** a review of the documents, made by a model. `tests/known_issues/test_trust_limits.py` shows each limit.

| ID | Limit | A fix needs |
|---|---|---|
| security-101 | Without isolation, a model reads the node's files. | Another user ID for workers, which an unprivileged node lacks |
| security-103 | All tokens read all runs, and share request IDs. | A namespace for each owner, which changes every run ID |
| security-105 | `shared_memory_links` trusts the user ID. | A handshake with the cluster's key, which that user can read too |
