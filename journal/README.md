# Journal

One file per design decision: the problem, the options with their numbers, and what failed. The
figures are those of the time; [docs/](../docs/) describes today's product.

Each bug has a file in [bugs/](bugs/), named after its ID: `loss-*`, `wrong-*`, `hang-*`, `security-*`, `input-*` or `promise-*`. It says who
found the bug, how it showed, its cause, its fix and cost, and its test. [docs/known-issues.md](../docs/known-issues.md) lists the
open ones.

## Numerics

| Entry | Question |
|---|---|
| [baseline](baseline.md) | What are the later versions measured against? |
| [benchmarks](benchmarks.md) | Which runs are behind the published figures, and how was XBraid configured? |
| [format-2-figures](format-2-figures.md) | What did release 156272f measure, and which targets did it miss? |
| [realistic-nights](realistic-nights.md) | Which nights does the benchmark draw, and where did they stand at the release? |
| [certificate-and-window](certificate-and-window.md) | How does a slice iterate and accept? |
| [coarse-solvers](coarse-solvers.md) | Which coarse solver gives the lowest work ratio? |
| [ocean-heat-tiles](ocean-heat-tiles.md) | How are the solvers of `ocean-heat` split, and what does the multirate solver cost in CPU time? |
| [imex-step-limit](imex-step-limit.md) | Why is the IMEX step limited on real grids? |
| [throughput-schedule](throughput-schedule.md) | How does the default schedule use its solvers? |
| [middle-level-skipping](middle-level-skipping.md) | Can less work make the night twice as soon as XBraid's? |
| [latency-schedule](latency-schedule.md) | How does one run finish soonest? |
| [serial-fallback](serial-fallback.md) | When does a job run serially instead? |
| [segments](segments.md) | How do fewer jumps shorten the chain, and what does a model that cannot be split get? |
| [secant-method](secant-method.md) | How does a costly coarse solver leave the critical path? |
| [scheme-choice](scheme-choice.md) | Which method does each job get, and how does the single sweep adapt? |
| [fine-kernel](fine-kernel.md) | How close is the fine step to its roofline? |
| [coarse-cpu-time](coarse-cpu-time.md) | What does coarse work really cost, and how does W stay within its limit? |

## The cluster

| Entry | Question |
|---|---|
| [scheduling](scheduling.md) | How is a night balanced without a coordinator? |
| [deadlines](deadlines.md) | How are deadlines admitted and met, and why was `plan` optimistic? |
| [measured-speed-up](measured-speed-up.md) | Does an uneven night gain if slots follow the measured speed-up? |
| [resident-runs](resident-runs.md) | How does a run of wide solves stay on a node? |
| [real-night-without-gangs](real-night-without-gangs.md) | What does a hop of the chain cost on 64 and 512 real machines? |
| [real-night](real-night.md) | Why did the night with gangs take 9 h on real machines, and where does its slot time go? |
| [fleet-interface](fleet-interface.md) | How does a rented machine join, and how many should be rented? |
| [churn-nights](churn-nights.md) | What does a night with churn cost to simulate, and what did it show? |
| [night-overhead](night-overhead.md) | Where does the task overhead of a night on real machines come from? |
| [recovery-by-lineage](recovery-by-lineage.md) | Why are lost states recomputed instead of snapshotted? |
| [checkpoints](checkpoints.md) | What must be saved for a run to resume from a saved slice, and for how long? |
| [compute-placement](compute-placement.md) | Who owns a slice while machines come and go, and what does a leaving one hand over? |
| [lasting-faults](lasting-faults.md) | How do runs finish while links stay broken and nodes stay faulty? |
| [retention-by-uptime](retention-by-uptime.md) | How does a result expire without any trusted wall clock? |
| [three-assumptions](three-assumptions.md) | Do rollbacks in two domains, raw clones and bit flips in memory really have no fix? |
| [run-queue](run-queue.md) | Who starts a queued run, and what do 10,000 queued and 100,000 stored runs cost? |
| [run-history](run-history.md) | What do 2,000 ended runs cost, and who counts the active ones? |
| [page-staleness](page-staleness.md) | When may the status page call a cluster healthy? |
| [founding-and-recovery](founding-and-recovery.md) | Who may start a cluster, and how does one continue after a lost majority or a restore? |
| [run-record](run-record.md) | How does a run's record survive a rolled-back disk, or the loss of many machines? |
| [node-roles](node-roles.md) | How are compute nodes kept out of every quorum, and forgotten without tombstones? |
| [mass-failure-detection](mass-failure-detection.md) | How do a few survivors find a thousand deaths within 15 s? |
| [removal-fence](removal-fence.md) | When may a node leave, and what orders the changes of its mode? |
| [metadata-checksums](metadata-checksums.md) | How does a node detect and survive corrupt metadata? |
| [blob-transfer](blob-transfer.md) | How are 16 MB states moved and verified on one core? |
| [large-states](large-states.md) | How do states of gigabytes move and compute in bounded memory? |
| [manifest](manifest.md) | How are trees of files, and data larger than a blob, named and stored? |
| [workers](workers.md) | How do models run in child processes? |
| [cost-model](cost-model.md) | How are finish times predicted from measured costs? |
| [gang-scheduling](gang-scheduling.md) | Who runs a gang, and how large is it? |
| [execution](execution.md) | When does work move, and who gets which slots? |
| [gang-data-plane](gang-data-plane.md) | How do a gang's tiles and halos travel, and how are its tiles balanced? |
| [gang-coordinator](gang-coordinator.md) | What does a gang's coordinator check, and how is it simulated? |
| [moving-tiles](moving-tiles.md) | Where does a gang's time go on one-core machines, and how do steps share messages? |
| [native-gangs](native-gangs.md) | What limits one run without artificial cost, and a gang's cost per step? |
| [protocol-cost](protocol-cost.md) | What does the protocol cost on 512 nodes? |
| [one-run](one-run.md) | What limits one run on 512 real machines? |
| [where-the-time-goes](where-the-time-goes.md) | How far is a night on 512 local processes from its limit, and what did the fixes since 0.5.0 cost? |

## Interfaces

| Entry | Question |
|---|---|
| [client](client.md) | How does the command fail over, start clusters and write results? |
| [http-api](http-api.md) | How are the API, the Python client and the status page served? |
| [netcdf](netcdf.md) | Where is NetCDF converted, and how is it written at disk speed? |
| [real-input](real-input.md) | How are dates, masks and divergent currents of real files interpreted? |
| [data-sets](data-sets.md) | How do years of forcing get into the cluster, and stay there? |
| [declared-inputs](declared-inputs.md) | What selects the reading of an input file? |
| [input-series](input-series.md) | How do solves read years of forcing, and what does that cost? |
| [dated-forcing](dated-forcing.md) | How do dated currents and open boundaries fit the kernels and the proof? |
| [in-cluster-output](in-cluster-output.md) | How are time means computed without a second solve? |
| [named-tokens](named-tokens.md) | Where are tokens stored, and when is a revocation final? |
| [run-logs](run-logs.md) | How does a model's output reach its analyst? |
| [python-tiles](python-tiles.md) | What does a NumPy model need to gain from the cluster? |
| [delivery](delivery.md) | How do results reach a directory or bucket without a client? |
| [thinning](thinning.md) | Which saved states can a run release, and when? |
| [ensembles](ensembles.md) | Where are the members of an ensemble expanded and perturbed? |
| [ensemble-object](ensemble-object.md) | What makes members one ensemble, and how are their files joined? |
| [run-control](run-control.md) | Where are updates and holds stored, and how does a retry reuse slices? |
| [study-timings](study-timings.md) | How long do a study's steps take through each client? |
| [model-host](model-host.md) | Where does a model's code run, what does that cost, and which of its failures count? |
| [own-models](own-models.md) | How do models get several variables, and run in Python? |
| [queued-continuations](queued-continuations.md) | How does a continuation start by itself when its initial state does not exist at submission? |
| [continuations-and-sampling](continuations-and-sampling.md) | What does a continuation inherit, and how often is a mean sampled? |
| [restart-files](restart-files.md) | What can be continued, and how does a state keep its clock and bound outside the cluster? |
| [jobs-with-bundles](jobs-with-bundles.md) | How does a job carry its model, and how do registered models and earlier runs fit in? |
| [model-identity-and-range](model-identity-and-range.md) | How is a model identified, and what margin does its range need? |
| [bundle-packing](bundle-packing.md) | Which files go into a model's bundle, and what does an edit cost? |
| [cpu-classes-and-samples](cpu-classes-and-samples.md) | How does a run exclude bits that depend on the CPU or the process? |
| [command-models](command-models.md) | How do an unmodified executable's files become saved slices? |
| [restart-checks](restart-checks.md) | How is an unmodified executable kept from reporting a wrong result as a success? |
| [mpi-executables](mpi-executables.md) | How do MPI executables run, and why are ranks across nodes not planned? |
| [model-interface-examples](model-interface-examples.md) | How are users' models connected and checked? |
| [tile-layout](tile-layout.md) | How are tiles laid out, how are undeclared costs learnt, and what does a model see of its gang? |

## Verification

| Entry | Question |
|---|---|
| [simulator](simulator.md) | What does deterministic simulation find? |
| [fault-tests](fault-tests.md) | Do the guarantees hold on real processes under faults? |
| [night-histories](night-histories.md) | Do the guarantees hold when a night uses every feature at once? |
| [final-check](final-check.md) | Does 0.5.0 keep its promises, and which tests became weaker? |
| [final-check-0.6.0](final-check-0.6.0.md) | Does 0.6.0 keep its promises after its last fixes? |
| [certificate-audit](certificate-audit.md) | Do the proof and the cost accounting match the code? |
| [upgrade](upgrade.md) | Does a new release open what an earlier one stored? |
| [releases-and-invariants](releases-and-invariants.md) | How are releases numbered, which terms were renamed, and which invariants are asserted? |
| [newcomer-trial](newcomer-trial.md) | Can a newcomer install the package and run a study from the manual alone? |
| [test-time](test-time.md) | Where does the time of `scripts/test` go? |
| [library-audit](library-audit.md) | Does the code agree with its libraries' documentation? |
| [stored-runs](stored-runs.md) | How do stored runs stay usable when the scheme and the coarse solvers change? |
