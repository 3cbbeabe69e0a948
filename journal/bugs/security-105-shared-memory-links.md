# A shared memory link trusted the user ID

**Found by** a review of the documents, made by a model.

**Symptom.** With `shared_memory_links`, any process of the node's user ID and network namespace could join a gang or listen in a node's stead. One in another container cannot read the cluster's key, and so had more access than over TLS.

**Cause.** Both ends checked only `SO_PEERCRED`.

**Fix.** Each end also proves that it has the cluster's key, by an HMAC of both nonces, the member and the listener's address. Otherwise the link uses TLS, as it does between nodes whose keys differ during a rotation.

**Cost.** Three packets instead of one for each new link. A link to a paused node waits 2 s before it tries TLS.

**Test.** `LocalGangConnectionTest`.
