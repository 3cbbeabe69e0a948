# Command models

## The problem

Users own MITgcm, ROMS, MOM6 or NEMO. Running one needed a C adapter that turned its restart into one array of float64, and the model's own
diagnostics could not be fetched. A prototype had shown that a job file with a command, templates and file patterns suffices, and that Parareal diverges on such
models. So the slices run in sequence, and the question was how files get the guarantees of a saved slice.

## What the protocol sees

| Option | Judgement |
|---|---|
| A manifest blob over chunk blobs, as for bundles | Every rule about a slice's blobs (copies, repair, drains, thinning, recomputation, checkpoints) would need the list of chunks, and the protocol reads no blob. Chunks of restarts are hardly ever equal, so nothing is shared. |
| One blob: a manifest, then the files | The protocol is unchanged. But a manifest has the digest of each chunk, so each byte is hashed twice, and only our own code can open the blob. |
| **One blob: a ustar archive with one encoding** | The protocol is unchanged, each byte is hashed once, and an HTTP client needs only `tar`. |

The archive is written by our own code, because its bytes are a stored format: a library may change a default, and a recomputed slice would then differ.
The test of the encoding takes its digest from Python's `tarfile`, with the device fields cleared. The price is a file name of at most 100 bytes and a file under 8 GiB.

The restart is the task's first output, and the outputs take the place of the diagnostics. Copies, recomputation, thinning, `hold` and `retry` then worked
without a change. The protocol got three lines for the request ID and one for early thinning.

Nobody knows a state's size before a launch, so `state_size_bytes` is only the size of an empty archive. Launching at submission would measure it, but takes
solve slots on the validating node, for minutes. Admission therefore reserves no disk space for such a run.

## Which files belong to a launch

- **Only the files that the launch wrote count.** Users submit the directory in which they have run the model, with its old restarts and means. Every staged file gets the time
  2000-01-01, and a file with another time has been written. So `outputs = ["*.nc"]` does not collect `grid.nc`, and a model that fails to replace its restart is noticed.
- **Links, except for files that a pattern matches.** Copying a directory of 8 GiB for each slice would cost more than the 5% that a run may lose. Omitting the matched files
  was the first idea, and would have removed `grid.nc` too.
- **States keep their `write` names,** which users know from their own runs. The next launch derives the `read` names, so these patterns may depend only on the state's step.
  Storing the `read` names would have been simpler, but a fetched ROMS restart would be called `roms_ini.nc`.
- The worker reads the files after the host has killed all descendants, and follows no link. The work directory is a mount point in the sandbox, so the model cannot replace it by one.

## Templates

Numbers are doubles, and a whole one is written as an integer, so `dt_s = 60` and `60.0` are one job. A variable that no template uses is refused: an ensemble over a
misspelt name would otherwise run equal members all night.

## Results

`--raw` first was to write the archives, whose digests `watch` shows. But users want the model's files from every option, and `slice.json` gives the digests. That file also makes each fetched or
delivered slice a restart, which matters once the cluster has deleted the run. A delivery writes only the states that thinning keeps, so it never holds back their release.

## What failed

- `fetch` refused the first run: the client drops the `[model]` table before it parses a stored job, which made `step_multiple` invalid.
- An executable that was built with conda-forge's MPICH had no run path, and failed only in its launch, with code 127. Bundling now refuses a program whose library is missing.
- hwloc printed a line with "failed" for each process, since a sandbox has no `/sys`. Launches now set `HWLOC_HIDE_ERRORS`. UCX prints a similar line, and works.
- The first fault test looked for running ranks while the run went on, and so raced it. Now one rank waits for the test.

Open MPI 4 of Debian, and Open MPI and MPICH of conda-forge, gave equal restarts of the example, with and without isolation. So did a copy of MPICH's launcher inside the model's directory.

## Measurements

Shell scripts as models, three local nodes on a busy virtual machine with 32 cores, one execution each, before the split check existed:

| Job | Run | `fetch` | `verify` | `serial` |
|---|---|---|---|---|
| 2 slices with states of 300 MB | 2.3 s | 1.1 s | 0.3 s | 1.8 s |
| 2 slices with 5,000 outputs each | 0.4 s, and 8.6 s to deliver them to a directory | 0.8 s | under 0.1 s | 1.9 s |
| 300 slices of a few bytes | 13.6 s | 0.3 s | 0.1 s | 2.4 s |
| 4 slices, 20,000 files in the directory | 4.2 s | under 0.1 s | under 0.1 s | 3.6 s |

No daemon exceeded 36 MiB.

### Against one `mpirun`

The target was 1.05 with slices of 80 s. `benchmarks/command_overhead` has 4 ranks and restarts of 202 MB.

| Steps | Host's load | `mpirun` | Run | Ratio | Per launch, besides the steps |
|---|---|---|---|---|---|
| Real, 4 slices of 10 s, no checks; twice | 14 to 27 | 43 and 55 s | 63 and 50 s | 1.47 and 0.92 | 1.9 and 1.4 s |
| Real, 4 slices meant to take 80 s, a check of 3 slices | 60 to 90 | 974 s | 914 s | 0.94 | 2.8 s |
| Sleeping, 6 slices of 80 s, a check of 1 slice; twice | 70 to 90 | 488 and 486 s | 586 and 588 s | 1.20 and 1.21 | 2.5 and 2.6 s |

The ratios with real steps are noise: equal slices took 81 to 183 s, as the other load changed. No idle host was available, so it is also unmeasured whether
the steps themselves are slower in a sandbox. The sleeping runs were confined to two cores for the last 4 minutes of the second.

The target is missed for short runs, because the split check is a fixed cost. With N slices, the sleeping runs extrapolate to 1.03 + 1.06 / N.
