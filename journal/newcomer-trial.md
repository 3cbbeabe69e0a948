# A newcomer's trial of the manual

A language model that had not seen the project played the newcomer. It built c03c6b6a, unpacked the tarball outside the checkout, and
used the installed manual. It had three cores of a saturated host, so the times below are not benchmarks.

## What was tried

| Trial | Result |
|---|---|
| `scripts/demo`, `scripts/package` | Both passed. |
| The README's job, both studies, the C, Python and command models, compute nodes on one host, tokens | Their commands passed as written, except for the README's path `build/bin/`. |
| Run control, deadlines and logs, with the trial's own runs | As documented. `logs --follow` ended with the traceback of a failing model. |
| 300 members with a deadline behind a spin-up, under an analyst's token, on four nodes | `plan` and `submit` took under 4 s each. 100 members were held, 20 updated, and 10 cancelled and retried. One node was killed just before the release and the retries. All completed, `open_ensemble` returned 300, and the four that were compared with `serial` had equal means, bit for bit. |
| A NumPy diffusion model without tiles, whose coarse solver doubles the step; 128 slices at 1e-5 | It got `secant` without a `[scheme]` table. W was 2.66 (planned: 2.84), and `verify --serial` measured 1.43e-7 under a bound of 4.02e-7. |
| That job held, released, cancelled and retried, with one of three nodes killed | All 128 states had the bytes of the undisturbed run. |

Not tried: installing the Debian package with `apt-get`, systemd, Slurm, several hosts and delivery.

## What failed or was unclear

| Observation | Change |
|---|---|
| An installation has no `build/bin/parareal`, which the README's example calls. | `installation.md` maps that path. |
| The ensemble study's standard deviation printed three NumPy warnings, for the land cells. | It passes `skipna=False`. |
| The regional study ends with W = 1.33, where `plan` predicts 1.05 and names a limit of 1.2. The bound reaches the tolerance at slice 13 of 36. The job of 906f353 ends with 1.34 in that release. | `study.md` says so. The prediction is unchanged. |
| `model check` predicts a speed-up of 0.001 for the C tutorial, which did not explain it. | `own-model.md` does. |
| `list --ensembles` counts held members as queued. | `ensembles.md` says so. |
| `plan` predicted 1.1 s for the NumPy run, which took 21 s while other runs used the same cores. | None; not investigated. |
| Two demos had speed-ups of 1.04 and 1.43. Their one sequential run took 96 s and 70 s, and the other runs 32 to 42 s. | None; not repeated on idle cores. |

## Finding the code

| Intended change | From the docs |
|---|---|
| Add a job key | At once: "One run's path" links `job_json.h`. The field in `job.proto` needed a search. |
| Raise the 8 MiB limit of a run's log | `run-logs.md` named the classes but no file. Three searches led to `log_store.h`. |
| Add a Prometheus metric | The layout table gave `src/api`, whose listing has `metrics_endpoints.cpp`. |

`architecture.md` now has a table of common changes, and `run-logs.md` links the limit.
