# Nearly full nodes blocked repairs and drains

**Found by** an independent test with a history checker, run by a model.

**Symptom.** Twelve idle nodes had less than one state free, and two added nodes were empty. After one node died, 9 slices
were still degraded after 180 s. A drain failed likewise.

**Cause.** An idle node reports `disk_full` only below 64 KiB, and did not answer a copy request that it had no space for.
Each candidate gets twice the attempts of the one before, so passing k such nodes took 9 x 2^(k-1) s.

**Fix.** A `CopyRequest` has the blob's size, and its recipient answers `lacks_space` at once. A first save, a repair and a
recomputation then ask the next node, without counting a failure. Once no candidate is left, one full node is asked again
per second.

**Not chosen.** Marking the recipient `disk_full`: one degraded run with large states would exclude it from all small runs.

**Cost.** One round trip per full candidate.

**Test.** `NearlyFullDiskTest.RepairsSkipNodesWithLessThanOneStateFree`.

## Two regressions of that fix

**Found by** an independent test of the fix, run by a model.

- `fetch` waited for 24 hours if no node had space for a recomputation: a node that answers `lacks_space` stays eligible, so the
  recomputation never ended. It now fails once every candidate has answered so.
  Test: `FullDiskTest.FetchFailsUntilANodeHasSpaceForTheRecomputation`.
- One slow repair filled all nearly full nodes. A blob's own transfer reduced the free space, so the repeated request was
  refused and the next node began another transfer. A blob that is being received or solved now needs no further space.
  Test: `BlobRestorerTest.FullNodeRefusesOnlyABlobThatItIsNotReceiving`.

**Open.** A transfer of over 9 s is still repeated on further nodes, and those copies stay (promise-7). A transfer of 20
heartbeat intervals left 4 or 5 copies.

## `fetch` waited on nodes that could not store the state

**Found by** a further independent test, run by a model. `fetch` waited for a day if its `api_urls` named only nearly full nodes,
although another node had recomputed the state.

**Cause.** A node serves only blobs that it stores, and reported one that did not fit as pending.

**Fix.** It reports that the blob exceeds its free space, and `parareal` asks the live nodes with space. The Python client at first
lacked this fallback, and raised that error after its retry timeout. It now asks the live nodes in the order of their free space.

**Cost.** A client contacts nodes that its `api_urls` omit.

**Test.** `tests/cluster/test_nearly_full_fetch.py`, and `test_state_is_read_from_an_unlisted_node_with_space`.

## A full cluster did not serve inputs

**Found by** an independent test with a history checker, run by a model. With all disks full, `fetch --output` failed unless a listed node had
the run's input, so a user could not fetch a run in order to delete it. The fallback asked only nodes with space. Both clients now also ask the
record's holders, which store the inputs. Test: `test_full_cluster_serves_an_input_from_unlisted_record_holders`.
