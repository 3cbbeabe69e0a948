# When a node may leave

## The problem

At 906f353, four series of patches had left seven ways in which a drain or removal broke a promise. Each had a test or a script that showed it.

| Bug | What was trusted |
|---|---|
| loss-16, loss-30 | The operator's word that silent nodes are lost |
| loss-35 | A lease of 5 s, which a pause outlasts |
| loss-36 | The record's list of copies, which omits inputs on former holders |
| A removal retired the last intact input or slice | A listed copy that nobody had read since its damage |
| One lost disk during a drain failed complete runs | A new holder that had no certificates yet |
| A paused node undid a later drain, resume or submission | That a request is executed before its client gives up |

[departures.md](../docs/internals/departures.md) has the rules that replace them. The lease, `permanently_lost` and the client's probe of
every node are deleted.

## Options

| Question | Option | Verdict |
|---|---|---|
| What orders removals? | Consensus on the roster | Not needed: a draining node's copy counts for nobody, so two nodes cannot count each other. |
| When is the node fenced? | From the request on | Rejected. A fenced node votes on no creation, so a removal that lacks disk space would block submissions for as long. It drains first, is fenced after its check, and then checks what arrived meanwhile. |
| Who writes `removed`? | The node itself, which also executes every resume | Rejected. That leaves a silent node's delayed removal unordered against its return and resume, and the node cannot answer its client after the write. The fence is instead a Paxos value, which covers both kinds of node. The running node still makes the check and fsyncs its fence before it consents. |
| What stops a delayed request? | Dropping it if its connection is closed | Rejected: a node can also pause after that test. |
| | The expected version alone | Not enough. A node that pauses between its read and its write reuses version + 1, and `draining` won ties. Hence the promise round. The planted bug `mode-version-written-without-a-promise` shows it. |
| | A version for `cancel` and `delete` | Not needed. Both are final and no run ID is reused, so they can only undo a later submission. The clients now read the run first. |
| May half of a record's holders be removed? | Yes, since half can decide nothing | Rejected: the survivor of two may have an old disk. A cluster of two domains now needs an empty disk under the lost name, or a recovery. |
| What does a silent node's check cover? | Only the blobs that list it | Rejected: it may have the last intact copy of a blob that it is no longer listed for. |
| When may a holder erase its record? | After a confirmation by the new holders | Rejected: until then the empty holder would already answer `record_lost`. The new holder joins first instead, whenever the remaining ones with every certificate are no majority. |

## What failed

- **Six nodes, one dead, two to remove.** Together they leave no quorum of the settled roster. While a node is absent, running nodes now leave one at a time.
- **Overlapping changes through one node** preempted each other's promises. Drains and resumes now queue on that node.
- **A spare node replaced a full holder, and was dropped again** when the group shrank, which left the input in one domain of the holders. A shrinking
  group now keeps the holders that have space.
- **A deadlock, in 2 of the first 3,500 seeds.** Restarted holders awaited the removal of a destroyed node, and the removal awaited their repair of a lost
  slice. The check now requests that recomputation itself.
- **A record that every holder had lost** counted as unavailable, and blocked all removals (1 of 4,000 seeds).
- **Five of eight holders of an undecided creation were removed** (1 of 3,500 seeds, with the new fault of concurrent removals). The repeated submission completed the
  creation, and the run failed with `record_lost`. It had never been acknowledged. Only a node that stays may know the value, so the leaving ones cannot
  prevent that. It is documented, and the checker permits exactly that case.
- **Ten of twelve nodes were removed, and later restarted together** behind a partition (seed 181). They were a majority of the roster that they had stored, and
  called a later run unknown. Storing a node's own removal would not cover silent nodes, which never learn of it. Instead, a fenced node serves no client and counts
  in no such quorum: every majority of the old roster includes a node that stored the fence.

## Cost

Seven local nodes on a host with a load of 20 to 30 on 32 cores, files in the page cache, one run each. Seconds, with 906f353 in parentheses:

| Stored | `drain` | `remove` after it | `remove` of a running node | `remove` of a dead node |
|---|---|---|---|---|
| 1 run of 4 slices | 3.1 (3.0) | 0.1 (0.0) | 0.2 (0.0) | 0.0 (0.0) |
| 2 runs of 24 slices of 16 MB | 3.1 (3.1) | 0.1 (0.0) | 0.6 (0.0) | 0.1 (0.0) |
| 1,500 runs of 6 slices | 8.3 (6.6) | 1.5 (0.9) | 5.0 (0.8) | 2.2 (0.1) |

On real disks, the read rate will decide: a silent node's removal reads one copy of everything, and its drain two. An input that many runs share is
read once for each, because pins belong to runs.

Nine or more silent nodes in enough failure domains could be a quorum of some run's group of 16. They cannot be removed, however large the cluster is.
