# Checkpoints: resuming from a saved slice

## Problem

A slice's log was dropped three slices behind the frontier, and a new owner could only ask its predecessor. The loss of four
consecutive owners, or the drain of five, therefore replayed a run from slice 0. Retired slices got no gang, so a run of 62 s
took 389 s, and its status showed nothing.

The saved output alone is not enough for the same bits. A later slice's start states, and its counted work, depend on every
unaccepted message that crossed the link too.

## Options

These were compared on paper. Only the last of each table was built.

| What to save | Why not |
|---|---|
| The output, and start a new sweep from it | Other bits and other work |
| A snapshot of every open slice | Three arrays for each slice of the window, and a consistent cut |
| The link's messages, in the metadata of the nodes that have the output | They would be lost with both copies, and need a repair of their own |
| The link's messages in the record, and their blobs as further blobs of the saved slice | Chosen: repairs, drains and removals cover them as they are |

| When to release it | Why not |
|---|---|
| Once the next slice is saved | Consecutive slices share their nodes, so the loss that needs a checkpoint destroys the latest ones |
| When the run ends | A run with a bad coarse solver keeps about 16 blobs per slice, and its record outgrows a message |
| When each of its nodes has a later one | Exact, but every node would poll the record, and every release is a write to 16 holders |
| At a saved count that is fixed with the checkpoint | Chosen: after one cycle of the placement it implies the previous rule, and needs no message |

The count is stored in the record and in each pin. Requests for copies carry the run's progress, so a node that only stores copies
needs neither the run's definition nor a slice. Every 16th checkpoint lasts until the run ends, because the same loss also
destroys old slices, whose repair is a replay.

## Figures

Local processes on a shared host of 32 cores, one measurement each.

States per slice on all 8 disks when a run of 128 slices on 32 x 32 x 8 cells has just completed, before anything is removed:

| Method | W | Measured | Reserved before | Reserved now |
|---|---|---|---|---|
| `single-sweep` | 1.09 | 3.6 | 4 | 4 |
| `multilevel`, segments of 4 | 1.16 | 6.1 | 10 | 10 |
| `windowed` | 1.28 | 6.1 | 4 | 12 |
| `multilevel`, single slices | 1.40 | 10.1 | 4 | 12 |
| `textbook` | 2.16 | 10.2 | 4 | 12 |
| `reduced-chain` | 2.11 | 56.9 | 36 | 68 |

A mixed night lost 16 of its 48 nodes after 44 s, and ended after 217 s, or 1.22 times the floor of the live capacity. All four runs,
one with real input, were sequential on gangs (W = 1, `sleep` cost) and equalled the serial solve:

    benchmarks/night --night mixed --runs 4 --nodes 48 --steps 6400 --slices 128 --step-cost-us 250000 \
        --grid 64x64x4 --kill-fraction 0.333

Its forecast, made 13 s after the loss, was 5.3 times the makespan. The cause was not examined.

## What failed

- A stale lookup looked harmless. But an answer from before the predecessor's save says that it has no checkpoint, and would start a replay.
  The answer is now renewed when the predecessor first counts as saved.
- One pin serves all roles of a blob, and a checkpoint's blob often becomes the next start state. A seed rolled a disk back to the
  expiring pin, which the node then released. Such blobs are now kept after a restart, like unpinned ones, until the holders have checked them.
- The wait for confirmed progress after a restart looked redundant beside the lookup. Without it, `RestartTest` fails, so it stays.
- The first scripted test of `reduced-chain` had a bad coarse solver and over 100 messages per link. One case took 26 s, so the test now
  forces its cycles by early settling.

## Limits

- Once a run of an iterating method has ended, a lost start state is recomputed from the job's inputs. An ended run has no gangs.
- The reservation is for about four sweeps. Links used to keep six messages, and now keep all, so `textbook` with a useless coarse solver
  needs space in proportion to the square of its slices.
