# Where does a model's code run, and which of its failures count?

## Problem

A plug-in ran inside its worker or client. It could read the cluster's key (security-4), its symbols met those of the service (wrong-27), and over 3,000 lines guessed
which files it used (wrong-8, wrong-10, wrong-28). A nonzero status could mean a diverged solver or a full disk, and rules of repetition guessed which (wrong-29, hang-20).

## The host

Each instance has its own process tree: `bwrap`, `parareal-host`, and its child, which loads the library or executes Python. The service sees a `PararealModel` whose functions are messages.

| Choice | Reason | Rejected, without a trial |
|---|---|---|
| bubblewrap, with each top-level entry of the environment layer mounted read-only | It needs no privilege, and a layer needs no mount points. | Sandboxing the whole worker, which has the key. |
| `parareal-host` is PID 1 or a subreaper, and watches a socket | It ends detached children at both levels, also after SIGKILL of the client. | `--die-with-parent` fires when the starting *thread* ends. |
| A new process group, and `TIOCNOTTY` | Neither the terminal's signals nor the model's cross over. | `--new-session`: a session's autogroup cancels the nice value. |
| The host executable (159 kB) is embedded | An upgrade cannot give a running node another version. | A file under `libexec`. |
| Python speaks the same messages | One proxy replaces the JSON protocol. | |
| Without isolation, `TMPDIR` is `/proc/PID/cwd` of the host | It is short under any `TMPDIR` (promise-33). | |
| The service plans a halo's regions, and the host packs all of them at once | One message per call. The gang still validates every argument. | Forwarding each `pack_region`, about 32 round trips per exchange. |

Without isolation, files are checked once per task, not per call, since `[output]` can call the solver at each step. A changed file first counted as a local failure,
and its run was still waiting after 60 s. Nothing repairs an installed file, so it is now a worker's failure.

Two fault tests found gaps. A stopped model no longer stopped its worker, so the daemon now also looks at the model's process. A fault in all idle workers of a job used up its retries, so a failure now ends them.

## Cost of a step

`host_benchmark` runs one library alternately in its own process and in sandboxes, on four tiles, with a halo exchange and a work report per step. Each figure is the loss between the medians of 15
trials, with one figure per execution. The host, a virtual machine of 32 cores, had a load of 11 to 47 from other work, so wake-ups were slow and the figures vary.

| Callbacks | 20 ms per tile and step | 5 ms |
|---|---|---|
| Each waits for its answer | 4.2%, 3.2% | 9.7%, 9.1% |
| The start of an exchange and a report do not wait | 2.7% | 5.0% |
| The same, with a yield after the start, so that a single core sends the halo first | 3.4%, 3.1%, 2.9%, 2.2% | 2.3%, 2.5%, 5.3%, 10.5% |
| **The same, and the end of an exchange spins for up to 1 ms** | 1.0%, 1.0%, 2.1% | 11.9%, 13.0%, 5.9% |

The last figures of rows 1, 3 and 4 were measured at the same time. The last row was measured only with all cores busy. So the target of 3% holds for a tile's step of 20 ms, and is
missed if such a step is divided among four tiles. The yield's effect on a single core was not measured.

A job with artificial cost waits for its reports and does not spin, since the spin's CPU time would count as paid. With waiting callbacks, `gang_benchmark is_sandboxed=1` gave 2,052 ms against 2,064 ms per
100 steps of 20 ms (medians of 9), and 558 ms against 552 ms at 5 ms, with equal bits.

A first comparison of whole runs with release 906f353 was useless: it varied from -5% to 17%, and a step took 1.4 to 1.9 times a quarter of its cost in both versions.

| `serial` of 8 steps, medians of 4 | 906f353 | With bundle and sandbox |
|---|---|---|
| C, `cooling` | 0.07 s | 0.12 s |
| Python, 2 values | 0.38 s | 0.98 s |
| Python, 122 MiB | 4.7 s | 3.0 s |

## Failures

Only `PARAREAL_REJECTED` makes a failure a value. `ModelInstance` records any other status, non-finite output or invalid cost as a fault, and `check_results` then voids the whole task or validation,
whichever caller had ignored the error. That replaced the repetitions in `TaskRunner`, the screening, the scheme's choice and validation. A rejection now costs no new worker. Python declares a
tuple of exception classes, so a model imports nothing of the service. The creation has `create_timeout_s`, and `solve_timeout_s` starts after it (hang-44).

**The cost:** a coarse solver that diverges without saying so now fails its run, whereas it used to cost only time. That includes libraries of earlier ABI versions. Counting their
failures once two failure domains agree was rejected: it is a guess again, and a result would depend on the cluster.

With a private scratch directory, no other process can read an incomplete cache (wrong-28). So a constructor is killed at once when its run ends, also in a worker that was only prepared.

## Not tested

The tests apply the systemd unit's restrictions with `bwrap` and `setpriv`; no running systemd was available. A container without user namespaces was imitated by a `bwrap` that fails.
