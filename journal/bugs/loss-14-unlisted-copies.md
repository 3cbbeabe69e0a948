# loss-14: a minority's revision hid the copies of a slice

**Found by** an independent test of untried leads, run by a model.

**Symptom.** After a partition, 9 of 160 slices had no `start_holders`, although two files of each existed.

**Cause.** The highest revision of a slice replaces its lists of copies, and a holder on the minority's side had the highest. It
listed only disks that were retired since. Nothing ever looked for a file that no list named.

**Fix.** The lists are only the first nodes to ask. A node that finds no listed copy asks all live nodes
(`BlobExchange::search_all_nodes`), and the repair then lists two verified copies. That also finds the files that earlier
releases have unlisted. No file is released because a list omits it.

**Rejected without a trial.** Merging the lists of two revisions needs tombstones for denied and drained copies, and would not
repair the records that are wrong already.

**Cost.** One small message per live node and lost blob, at intervals that grow from 10 to 120 heartbeats. The new list may name
other nodes than those with the old files, which then are surplus.

**Test.** `RepairTest.FilesThatTheRecordOmitsAreListedAgainWithoutARecomputation`.
