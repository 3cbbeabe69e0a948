# The removal of healthy nodes lost every copy of inputs

**Found by** an independent test of recorded client histories, run by a model.

**Symptom.** Three nodes stored 12 runs, each with an input of 120 MB. Three more joined, at 1 Gbit/s each, and one `cluster remove` of the old ones exited
with 0 after 2.5 s. 9 of the 12 inputs then had no copy on any member, and both active runs failed with `input_lost`. With a drain before each removal, none was lost.

**Cause.** Between removals, the command awaited `reference_count == 0`, which counts holders and copies of slices, but no inputs. A draining holder stays
until its inputs are copied, whereas a removed one is replaced at once. Separate commands and HTTP requests awaited no copy of any kind.

**Fix.** After the check of [loss-30](loss-30-removal-of-the-only-holder.md), the answering node runs `check_last_copies` if a leaving node is alive. It uses
existing messages, and for each run:

- reads the record from a quorum, since the catalog's holders can be stale, and refuses if that fails;
- refuses if a slice's blob is on a leaving node, and has no confirmed copy on another;
- asks each holder for its certificates and inputs, and refuses if no remaining one has the certificates;
- refuses if an input is on no remaining holder, unless each leaving node denies having it. An input that is already lost therefore blocks nothing.

It then reads the modes again, and repeats the check if the roster has changed. The removal of dead nodes is not checked.
The original case now takes 11 s and loses nothing.

An independent test of removals, run by a model, found a second symptom. One of three nodes was down while 600 runs completed. Directly after its restart, two
commands removed the others, and up to 550 runs failed with `record_lost`: it was named as a holder, but had not fetched the records. The same check
prevents that. Three trials with the command and three over HTTP lost nothing.

**Rejected.** Awaiting `degraded_input_count == 0`. That counts a holder that has not answered as a copy, and never ends for a lost input or a full disk.

**Cost.** The removal of a live node reads every record with its slices and calls each holder, 64 runs at a time, and needs one more round of the modes.
It gets 503 while a last copy is in transfer or cannot be stored, or while any run is unavailable. Seed 2496 showed that the last error must name the absent nodes
as the other refusals do. `cluster remove` fails if a transfer outlasts `--retry-timeout`.

**What remains.** Concurrent removals are [loss-35](loss-35-concurrent-removals.md).
One HTTP request that names several running nodes does not protect what is saved or submitted during its check.

**Tests.** `RemovalTest.*IsRemovedOnlyOnceThatIsCopied`, `RemovalTest.HolderThatMissedARun*` and `RemovalTest.LostInputPreventsNoRemoval`.
