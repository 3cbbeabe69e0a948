# security-4: models, clients and removed hosts share the credentials

**Found by** a review of the journal, made by a model. **Still open.**

**Symptom.** An installed model can read `cluster.key` and `token`, and write to the data directory. The token grants
every operation, and a removed host keeps both files.

**Cause.** Workers run as the node's user, and a cluster has one key and one token.

**What was tried.** We looked for a part that needs no new feature.

| Idea | What the code shows |
|---|---|
| Stop workers from inheriting secrets | They inherit none. `posix_spawn` executes a new image, closes all but the worker's own descriptors, and passes no secret in an argument or a variable. |
| Remove `PARAREAL_CONFIG` from their environment | It is only a path, and `/etc/parareal` is known anyway. |
| Keep the key out of workers | Only a gang's workers load it, for their own TLS links. Keys per gang would be a new handshake, and leave the file readable. |
| Change the files' modes, or make the node undumpable | A file's owner can change its mode back. Nothing needs the node's memory while the files are readable. |
| Hide the token, which the node reads only once | The key grants more: a peer can forward any client request. |
| Make the data directory read-only for workers | That needs another user, a mount namespace or Landlock: a sandbox. The systemd unit's sandbox contains the node too. |
| Erase the credentials when a node learns of its removal | The nodes of a local cluster share the files, and a lost or stolen host never learns of it. |
| Refuse a removed host | Its name is refused, but the key admits any other name. That needs a certificate per node. |
| Restrict the token by `owner` | The client chooses `owner`. Checking it needs user accounts. |

A job cannot install a model, and no shipped model takes a path or a command from a job, so the token alone does not
give the key. The rest needs a sandbox, certificates per node and user accounts. Until then, install only trusted models, and
[rotate the credentials](../../docs/operations.md#rotating-credentials) after a removal, as the removal's instructions now say.

**Tests.** `tests/models/test_worker_credentials.py` covers the first row. `test_model_cannot_read_cluster_key` is expected to fail.

**The model's part was ended** by [the sandbox](../model-host.md), and the clients' by [named tokens](../named-tokens.md). A removed host still keeps the key.

While all nodes share one key, the removed host can send exactly the bytes that a new member with another name would, so no rule can refuse one and admit the other. A certificate per node would end that. It is a new feature, and was not attempted.
