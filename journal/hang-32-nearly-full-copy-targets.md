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

**Cost.** One round trip per full candidate. A transfer in progress reduces the free space, so a repeated request may be
refused, which leaves a surplus copy.

**Test.** `NearlyFullDiskTest.RepairsSkipNodesWithLessThanOneStateFree`.
