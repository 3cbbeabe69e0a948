# CPU classes and the repeated sample

## Problem

Equal bundles can still give other bits. Libraries choose their code by the CPU, and some choose it per process: equal pyqg jobs completed
with two results, from FFTW's timed plans. At 906f353, a model with a random offset per process passed `model check`, since all its instances were in one process.

## CPU classes

| Question | Choice | Rejected |
|---|---|---|
| Definition | Vendor, family, model and twelve instruction sets, from CPUID. OpenBLAS also selects by model. | A hash of the flags in `/proc/cpuinfo`: a kernel or microcode update changes them, and would leave running jobs without a node. |
| Enforcement | `is_equipped`, which placement, stealing and gangs already use, and again in the worker pool, against outdated rosters. | A part of the model ID. A run whose ID no node has may fail with `version_changed`; this one must wait. |
| Validation | On any node. One of another class does not store its initial state. | Only on a node of the class. Clients reach the permanent nodes, whose CPUs need not be those of the fleet. |
| Repeated request ID | An omitted class matches any stored one. | Comparing the filled-in class, which changes as nodes come and go. |
| `cpu_independent` | A declaration, which the sample tests if its second node has another CPU. | Pinning each library's dispatch by variables: it makes `np.exp` 8 times slower, and Fortran's `matmul` ignores them (measured earlier). |

The error bounds of a run come from the validating node. If a model computes them with libm, two classes of validating nodes can give two values of
`problem_sha256`; each still has one result. Cache sizes are not part of a class, although some libraries block by them.

## The sample

| Option | Cost | Detection |
|---|---|---|
| Solve one whole slice again | It needs a slot. With a gang of 8 on all slots and 16 slices, it could start only at the end, and add 50% (calculated). | One pair of processes: misses a choice between two equally likely plans half of the time. |
| The first 3 to 16 steps of 2 to 4 slices, twice each (chosen) | No slot, like a short probe; at most 128 steps and 4 calls of `create`. | Two to four pairs: misses that choice in 1/4 to 1/16 of runs. Covers later parts of the run, but not a rare step. |

The sample delays its slice's report, but neither the chain nor the copies. A check at the last slice alone would end a wrong run only after the whole night, and lengthen every run.
The second solve gets a new process on any node, so the test does not depend on which node accepts it. Both are ordinary logged tasks, and so inherit retries, hedges and handovers.
They are outside the slice machine, which keeps certificates, and with them the results of stored runs, unchanged.

With the sample and bundles, the Python tutorial completes 2.0 s after an edit, against 1.7 s at 906f353 (`benchmarks/bundles`, medians of 3).

## `model check`

Eight new processes repeat the first slice, with the same earlier calls as the first process, so that a difference is not confused with hidden state. Since each instance now has a
process, the 220 lines that forked and relayed the tile check's members are gone.

A perturbation by the tolerance made a model with values of 1e-6 overflow, and the check reported that as the model's own failure. A run perturbs only a model with
bounds, so the finding now names the perturbation, and fails only such a model.

## A class for a night without machines

A night is submitted to storage nodes with 0 slots, hours before its machines exist.

| Option | Outcome |
|---|---|
| The storage nodes' class, which the first rule gave | The night waits forever if the machines differ, as they usually do. |
| Refuse a job without `cpu_class` | The analyst must know what the batch system will allocate. |
| **The record chooses the class once a capable slot exists** | Chosen. As for a queued continuation, the definition's hash is 0 until then, so no node adopts it and nothing is solved. |

The first machine decides for all waiting runs, so a fleet of several classes is used in part unless jobs state theirs. A queued continuation inherits its class only
when it starts, since its predecessor may have none at the submission. Validation still runs the model on a storage node; deferring it would defer every input error to the night.
