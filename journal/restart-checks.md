# Checking a command model's launches

MITgcm and ROMS report success after they have written NaN or stopped early, stamp their NetCDF files with the wall clock, and restart exactly only at certain steps.
`docs/restart-checks.md` has the rules. All times are from one 32-core host at a load of 50 to 90.

## Stamps: canonical bytes, and one digest

| Option | Verdict |
|---|---|
| A second digest of the content | Every comparison in the protocol would need to choose one, and two copies of a slice could differ. Not built. |
| Overwrite the attribute in place | ROMS writes the weekday's name, so the stamp's length moves the offsets of all values. HDF5 has checksums too. Not built. |
| Convert NetCDF-4 to CDF-5, which has one encoding | Loses groups and compression, and changes the user's format. Not built. |
| Copy the file without the attributes | Chosen. A NetCDF-4 copy depends on the node's library versions, which is a documented limit. |

CPU seconds for 256 MB, medians of three:

| | Scan | Copy through NetCDF | Copy of stored chunks |
|---|---|---|---|
| Raw `>f8` | 0.27 | | |
| Classic | 0.12 | 0.20 | |
| NetCDF-4 | 0.12 | 0.43 | 0.16 |
| NetCDF-4, deflate 1 | 0.92 | 6.4 | 0.13 |

A file of 1 GB took 0.36 + 0.76 s and 53 MB of memory.

- Linking NetCDF adds 42 shared libraries, and the client that links it starts in 15 ms against the daemon's 3 ms. The daemon loads it at its first use.
- The worker is outside the sandbox, and an HDF5 dataset can name any file of the node as its storage. A copy would put that file into the result, so such files are left unread.
- Wrong guess: that `_IsNetcdf4` identifies NetCDF-4. Version 4.9.0 gave 0 for one of its own files, which then escaped the scan. `_NCProperties` decides first.
- Wrong guess: that `nc_set_var_chunk_cache` only sets a cache. It reopens the dataset by the variable's name. For a variable that is named like another dimension, the copy then had
  wrong values. 300 random NetCDF-4 files, read before and after, found it; the unit tests had not. After the fix all 300 keep their values, and give equal bytes with two stamps.
- That library also returns uninitialized memory for a variable with two unlimited dimensions that is shorter than they are. Copying stored chunks avoids it, but the scan
  reported a false NaN in one of those files.

## The split check

| Design | Added work | Why it was left |
|---|---|---|
| A few steps, split at `step_multiple` | Almost none | It writes no mean, so it misses the 1.4 K error that motivated it. Not built. |
| The first two slices against one launch | 3 or 4 slices | Sound, but 1.05 then needs about 100 slices. It remains for jobs without a usable `step_multiple`. |
| The first slice against itself, with restarts in its first half | 1 to 1.7 slices | Chosen. Every period up to a slice ends after those restarts. |

- The first boundary alone proves nothing: 103 steps in 5 slices start at 20, 41, 61 and 82, and ROMS is exact at 20. Two restarts that are the boundaries' greatest common divisor apart
  fail exactly if some boundary is off the model's period.
- A failed launch inside the check cannot select the other design. It may be a fault of the node, and two copies of the task must report the same work.
- The repeated launch runs 24 hours ahead through `TZ`, so that a stamp with only a date differs.
- At first `outputs = ["*.nc"]` with monthly and annual means passed, and the annual means were wrong. The kinds of files that the check has compared now travel with the accepted
  message. Storing them in the state would have made its digest depend on the slicing. Refusing broad patterns would have refused most valid jobs.
- Those kinds are part of the task, so a resident solve must copy them. Until it did, each slice ran twice, on two nodes.

**wrong-46: names that differ only in digits.** Every number could vary, so `mean8d_8.txt` passed as one more `mean2d_2.txt`.

| Rule | Verdict |
|---|---|
| As many numbers may differ as the pattern has wildcards | With file counters, `mean8d_1` differs from `mean2d_1` in one number. A date fails only when its month changes. Not built. |
| The numbers that the check has seen vary | Means of 2 and 4 days would admit one of 8, and a year never varies in the check. Not built. |
| A wildcard must match only the number | Refuses `mean.*` and `*.nc`. Not built. |
| That, or it matches one number that is not next to a letter | Chosen. The pattern and the name fix the positions, and a kind remains one hash. |

`mean_*.txt` cannot tell steps 2 and 8 from periods 2 and 8 by any finite check, since a model may write a new name at any later step. So that wildcard is a declaration, and an
assumption of guarantee 1. The patterns of MITgcm, NEMO and MOM6 were tested as names only, without the models.

**wrong-46: a continuation's start.** No launch runs through it, so it can only be inferred from two exact restarts whose spacing divides it.

- Wrong guess: that one restart suffices, as it does after step 0. With a period of 4 and a start at 6, a restart at 8 or 12 passes. That also affected continuations of several slices.
- Wrong guess: that two always suffice. From 7 to 10, restarts at 8 and 9 change no mean, since the next ends at 12. So each kind of output must be written after both.
- Where the steps are too few, running past the run's end would need forcing that may not exist. The job must declare `step_multiple`, which is then assumed.
- The cost is up to one more pass over the compared steps. An aligned continuation of one or two slices that declares no `step_multiple` is split one step apart, and so refused
  if the model has a period.

**Overhead.** Global MITgcm on two ranks, 8 slices of 50 to 73 s, took 598 s from submission to completion. The model's own timers gave 502 s for those slices and 83 s for the
check, which leaves 13 s: 1.0 s for each later slice. That is 1.19 times the model's time, and **misses 1.05**. By extrapolation, slices of 80 s reach it from 30 slices on, and 100
give 1.02. A separate `mpirun` at the workers' priority took 1,158 s on that busy host, so it is no usable baseline. An idle node also hedged the first task after 60 s, since a run has no timing until then.

## Hung ranks

Open MPI polls while it waits, so CPU time shows no hang. A limit relative to earlier slices is unknown on a new node, and wrong on a slower one. The two rules need no history: a stopped
process, and no change of any file for a declared time. After a real rank was stopped, the next slice was accepted within 4 to 15 s. Most of those times are below the 10 s rule, so a hedge must have come first.

## Real models

MITgcm and ROMS were built outside the repository with gfortran and Open MPI 4.1. Each ran 12 slices on five local nodes. In each run, a node was killed during the split check, then
a rank was killed, a rank was stopped, a node was killed, and a node was paused with all its processes. The reference is one plain `mpirun`.

| Model | Steps; ranks | Against the reference |
|---|---|---|
| MITgcm, global 4°, binary files | 720; 2 | The 6 pickup files and 48 files of means are byte-identical. |
| MITgcm, gyre, `mnc` output for each tile | 1,728; 4 | All 2,720 pickup files and variable records are bitwise equal. |
| ROMS upwelling, classic NetCDF | 864; 2 | Bitwise equal, except as below |
| The same, NetCDF-4 | 864; 2 | The same |

`verify --serial` passed for all four. ROMS differs in `ntimes`, and in the halo columns of `ru`, `rv`, `rubar` and `rvbar`. The check also found what the prototype had missed: the
record that starts each later history file repeats the previous one with another `w`, by up to 7e-8 m/s. Without those records, the joined history equals the reference.

These fault runs used the two-slice check. With the final one, global MITgcm and NetCDF-4 ROMS passed the same faults again. Both were also thinned, delivered, continued from the run and from the delivered directory, fetched as a
chain and verified, with the same agreement.

| Mistake | Reported |
|---|---|
| MITgcm: a package's pickup is not in `state` | Exit code 1, with `filename: pickup_cd.0000000060.data` and `File does not exist` |
| MITgcm: one rank instead of two | No success text, with `No. of procs= 1 not equal to nPx*nPy= 2` |
| MITgcm: a misspelt namelist key | Exit code 2, with `Cannot match namelist object name viscarr` |
| MITgcm: four times the momentum step | `pickup.0000000060.data has the non-finite value nan` |
| MITgcm: slices of 45 steps, means of 30 | `mean.0000000060.data differs`, and `step_multiple` |
| ROMS: 20 times the step | Exit code 1, with `BLOWUP` |
| ROMS: `NRST == {{step_count}}` | `ocean_time=14400; expected 15000` |
| ROMS: odd boundaries | `'u' differs by up to 0.00035`, and `step_multiple` |
| ROMS: no `launch_dependent_variables` | All five variables in one message |
| ROMS: a wrong `read` name | `unable to open input NetCDF file: roms_ini.nc` |

All ten ran in `model check`, and three also on the cluster. There the daemon appended the last 2 KiB of output, all timings, to the lines with the cause. It no longer does.
