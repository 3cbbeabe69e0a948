# hang-4: a catalog over 16 MiB stopped all joins

**Found by** four independent tests (record, operator, history, limits), each run by a model.

**Symptom.** After about 13,500 runs on 16 nodes with long names, all deleted, an added node and a replaced disk stayed at
503. The seeds logged "dropped a message with size_bytes=17039929".

**Cause.** The replies to a table pull, a handover and a list held every entry of every differing bucket. Rumors had no limit
either, and accumulate while a node has no live neighbour.

**Fix.** Such a reply holds 256 KiB of runs and a cursor. `await_catalog_pages` fetches the other pages with `CatalogQuery`, and
only then passes the *first* reply to its handler. So `has_joined`, the settled roster, the handover's answers and the
unpublished runs are those from before the pass, and the catalog is at least as new. Those of the last page would miss a run that is
published behind the cursor during the pass. Pages are ordered by bucket and then key, so a pass that starts again skips the
buckets that are complete. Rumors go out one page at a time.

**Rejected without a trial.** Pulling until the hashes agree may never end on a busy cluster. Tombstones without holders only
move the limit, and the record needs the holders.

**Cost.** One round trip per 256 KiB, and a set of key views per bucket. The catalog itself still grows with history.

**Tests.** `LargeCatalogTest` in `src/simulator/scenarios/large_catalog_test.cpp`.
