# A paused node issues a revoked token again

**Found by** an independent test of tokens, run by a model.

**Symptom.** `token issue` failed over from a paused node, and the token was revoked. The node resumed and created the name's next generation with the same secret, whose ID anybody can compute.

**Cause.** The search for a name's ID skips tombstones, which did not say what they had been.

**Fix.** `set_deleted` stores an `import_id` in the tombstone: for a token, a hash of its secret's digest. An Open request that finds its own `import_id` in any earlier generation gets 409.
A data set's comes from the client's `request_id`, or is drawn before a compute node passes the request on.

**Rejected.** Letting the client name the generation that it has read protects only clients that do so, and not a plain HTTP request with `secret`.

**Cost.** 10 bytes in each such tombstone. Tokens that release 0.5.0 revoked have none, but no request of theirs survives the upgrade.

**Test.** `test_revoked_secret_is_not_issued_again` in `tests/cluster/test_repeated_changes.py`.
