# Thinning

**Problem.** A night of 40 runs with 512 slices of 16 MB leaves 655 GB in two copies on the permanent nodes, and the target is 200 GB. A sequential
run with restart directories of 4 GiB could not be admitted at all. `keep_every_slices` is the only feature that deletes saved results of a run that still exists.

## Design

The register has one number, `thinned_slice_count`. The released states are a function of it, the job and the certificates. A start state with a jump stays,
so fine solves give every released state again, bit for bit.

| Question | Options | Choice |
|---|---|---|
| How a node learns what to unpin | (a) It reads the record from a majority. (b) Each pin carries the count at which it expires, as a checkpoint's does. | (a). With (b), every unlabelled request (a drain's, a replaced copy's verification, a finished solve's) would make the pin permanent, or would need the job. |
| When a sequential run releases | At its end; or behind its latest two slices | The latter. With only the latest output, the loss of its two copies would cost up to N solves instead of one. |
| With `deliver_to` | Release each state that the store has reported; or wait for the final confirmation | States wait. A node that takes over reads all records again, and the final check can restart a delivery. Means and snapshots need no state, so those runs release early. |
| Admission | The whole run; or the kept states, four slices and 8 GiB | The latter only without `deliver_to`, since an outage of the store suspends the thinning. |

## What the review of the first draft (db6ff4eb) found

- **A lost kept state replayed the run from slice 0.** Its start state is released, so the repair fell back to a replay, whose coarse states had expired too. The draft's test
  had been changed to accept that for two of three methods. A copy request can now name an earlier start state. The test requires each of the slices 4 to 7 to be solved at most once, and nothing else.
- The draft's other three failures were the test's: a power loss reverts a simulated disk's removals, and that node never restarted. The draft exempted every stopped node; now only that one is exempt.
- The early release adds a hazard that the draft lacked. A periodic model's unrecorded slice can have the bytes of a released state, and one pin serves both. Each node
  therefore remembers the last slice that requested a pin. Storing that with the pin would cost a metadata write per start state in every run, so pins that predate the process wait for the run's end instead.
- A client that reads a running run can lose the race against each release. It repeats once, with the kept states only.
- With `keep_every_slices = 1`, the status showed `thinned: false` forever. A history's client waited for it.
- A retry starts with its source's count. If the source was deleted before the import, the retry's own latest slices were listed as released. It now lowers the count,
  which is safe because no node unpins anything before the record has more slices than that.

## Figures

| Case | Segments | State files after thinning | At 16 MB | `plan` |
|---|---|---|---|---|
| DN | 91 | 242 | 3.87 GB | 3.94 GB |
| AN | 158 | 374 | 5.98 GB | 6.08 GB |
| DNW | 91 | 231 | 3.70 GB | 3.94 GB |
| ANW | 91 | 226 | 3.62 GB | 3.94 GB |

The night extrapolates to 181 GB. The research note expected 1 GB per run, but the start states with a jump are three quarters of what stays. A first measurement forced
only the method, which gave segments of one slice and 1,086 files per run, or 695 GB a night. A job on single slices thus gains nothing over two copies of every output.
Releasing those start states too would give 41 GB, but a released step could then be regenerated only within the tolerance, not bit for bit.
