# wrong-8: an ensemble mixed model versions or variants

**Found by.** Independent tests of own models and of the clients, each run by a model.

**Symptom.** Equal members ended at 20 and 2000. A perturbed member started from the state of another version, of
another variant, or of another plug-in with an equally named library.

**Cause.** A node compared its files only with nodes of the same `version`. A perturbed job did not name the model
that computed its state. The client created one instance after another in its own process, so global state and loaded
libraries carried over.

**Fix.** `check_model_files` counts every ID of the name, and a node in the minority answers 503. Dead nodes only
break a tie, so two versions are never both accepted in one view. A perturbed job has `expected_model_id`.
`describe_model` and `run_in_model_process` give each instance a process, and the client itself loads no plug-in.

**Cost.** One process, or one Python start, for each instance: two for a perturbed member. A client that perturbs
needs the nodes' files or build ID.

**Test.** `test_node_with_an_old_model_version_accepts_no_job`,
`test_state_perturbed_with_another_model_version_is_refused` and `test_members_do_not_share_global_state`.

**A client's data file.** An independent test of the clients, run by a model, perturbed a state that the client's model had read from an outdated
data file, which the model ID omits. The member was certified. The job now has `expected_data_files`, and the node creates the model without the
perturbed state and compares the files that both read, except caches. It costs one more validation for each member of such a model.
A test of this fix, run by a model, read the file in `get_initial_state`, which no fingerprint covers, and lost a request ID after the nodes' file
changed. The node now also compares 32 samples of the state to six digits, for every plug-in, and only for a new run. A difference between the samples
is still missed. Comparing digests would refuse a client whose mathematical library differs in the last bit.
Test: `test_perturbation_needs_the_data_files_of_the_nodes`.

## Outdated files of the fingerprint

An independent test of the clients, run by a model, gave one of five nodes an older `parameters.nc`. The ensemble member that this node validated
completed with another result and the same `problem_sha256`: the node recorded its own files as the fingerprint, and solved every slice.

**Fix.** Before a submission or the start of a queued continuation, `compare_model_files` has other live nodes compare
the fingerprint's files with theirs. A node in the minority answers 503, and a tie of all nodes gives 409. These files depend on the job, so the roster cannot list them.

**Cost.** A worker on half of the nodes, or on all after a difference, loads the model for each submission whose fingerprint has files.

**Open.** The other nodes call `create` only in the cases of the later sections, so they can miss an external data file, and a library that only `create` loads. A dead node has no vote.

**Test.** `test_node_with_an_outdated_file_of_the_fingerprint_accepts_no_job`.

An independent test of this fix, run by a model, found the first three of these forms. `tests/models/test_outdated_model_files.py` has the tests.

| Symptom | Cause | Fix |
|---|---|---|
| Three outdated nodes of nine decided every job. | They were most of a fixed sample of five. | A majority of all live nodes with the model must agree. |
| Three paused nodes delayed a submission by 41 s. | Their calls had to time out. | The other nodes are asked after three intervals, and dead nodes are not awaited. |
| A node whose mount of `NAME.d/` had failed decided the jobs that it validated. | The others still listed their model ID from before the mount (hang-20), which counted as a vote. | If a node has found another ID since its start, new workers compare the ID too. Dropping the first ID would let a solver's temporary file replace it. |
| A tie was final although a node was down, and an outdated node's refusal counted toward the failure of a queued continuation. | | Both are now faults of the node, so the submission or the start is retried. |

**Sampled initial values.** An independent test of the comparison, run by a model, started a perturbed job from a client's file in which
every value differed by 100. A fill value of 1e20 made the tolerance 1e11, and a solver that rejected the piecewise constant state lost the
samples with its probe. The tolerance now follows the median of the distinct magnitudes, and the first probe returns the samples
(`test_perturbation_compares_the_sampled_values`).

## Updates of running nodes, and variables of small magnitude

An independent test of the comparisons, run by a model, found both.

- Four of five running nodes got new files in `NAME.d/`, and jobs completed with the fifth node's. An empty fingerprint was compared only after
  a node had advertised a new model ID. Now every plug-in's job is compared. **Cost:** each submission loads the model on half of the nodes.
  Test: `test_node_that_missed_an_update_of_running_nodes_accepts_no_job`.
- A perturbed job started from a client's ozone that was 100 times the nodes', because all variables shared one absolute tolerance. Each now
  has its own.
  Test: `test_outdated_variable_of_small_magnitude_is_refused`.

## A missing data file

**Symptom.** A node without `flux.f64` validated a job whose `__init__` reads every `*.f64`, and solved all its slices.

**Fix.** The fingerprint has a hash of the paths in the model directory. A compared node with other paths creates the Python model, and reports a
difference if `__init__` reads all of the fingerprint's inputs and another that is no cache.

**Cost.** Where the listings differ or exceed 10,000 entries, a submission runs `__init__` on the compared nodes, outside the solve slots.

**Test.** `test_node_that_lacks_a_data_file_accepts_no_job`.

## Slow nodes

**Found by.** An independent test of the comparison, run by a model.

**Symptom.** A node that had missed an update of `NAME.d/` decided a result, because the others needed over 30 s to hash it. A missing
data file went unnoticed if `__init__` took over 5 s. Each job of a batch started a worker on each compared node at once.

**Cause.** A node that timed out, restarted or failed to load the model lost its vote, so the validating node was a majority of one.

**Fix.** A live node that has not answered counts against the job. The request is repeated every 40 intervals and after a restart, and the
submission gets 503 after 250 s. A comparison's worker has the 120 s of a validation, which does the same work, so a model that is slow
everywhere is accepted. Nodes that fail to load the model may be at most half, so one broken node of two blocks nothing. `ModelComparer` runs
two workers per model, and equal queued requests share one. A running worker is never shared, since it may have read a file before an update.

**Cost.** A submission waits for slow nodes, and is refused while most live nodes cannot load the model or half of them hang.
It still needs more imports than in 8fb0f03. With 6 nodes on 4 cores of a loaded host and an import of 1 CPU second, one submission of 40 jobs took
114 s and 326 imports before the limit, and 96 s and 252 imports with it. Neither timed out. A cache of results would miss the updates that the comparison must find.

**Tests.** `tests/models/test_model_comparison.py` and `ModelComparisonTest.NodesThatTimeOutConfirmNothing`.

## Files of the initial state, and rounding noise

**Found by.** Independent tests of the comparisons, each run by a model.

**Symptom.** A perturbation started from a client's outdated file that only `get_initial_state` reads, if the 32 samples agreed or the first steps
could not be probed. Conversely, the tolerance per variable refused equal files if a variable was only rounding noise.

**Cause.** The samples were the only evidence, and they came with the probe. No tolerance separates noise from an outdated trace gas.

**Fix.** The client and the node call `SolverProbe::describe_initial_state`, which needs no probe, and traces `get_initial_state` like a constructor.
An edited file of the model directory refuses the job.

**Cost.** The node computes the initial state twice for each member, for up to 120 s, since the samples of a random state are dropped.
With an initial state of 8 s, one measurement of 20 members took 109 s for `submit` and 370 s for `plan`; 8fb0f03 took 14 s and 17 s. A file of the
model directory needs equal bytes, no longer only close values.

**Reverted: an allowance for noise.** If all traced files were equal, the samples could differ by 10⁻¹² max(1, largest magnitude). An independent test of that change,
run by a model, started a member from a client's ozone that was 100 times the nodes'. The value came from an installed module or a directory `.cache`.
A trace also misses environment variables, mapped files and servers, so it cannot prove that a difference is noise. Such a variable is refused again.
Test: `test_outdated_small_value_of_an_untraced_file_is_refused`.

**Regression: logs.** The same test found that a job was refused if `get_initial_state` wrote a log that it had opened for update, as Fortran and SQLite do.
A file that the call has changed is no longer an input. Test: `test_initial_state_may_write_a_log_that_it_opens_for_update`.

**Tests.** `tests/models/test_perturbed_initial_states.py`. The tests of the samples in `tests/models/test_initial_files.py` now read external files, which only the samples cover.

## Caches, substitutes and jobs with inputs

**Symptom.** A node decided its jobs if it had an outdated cache, read a substitute or an obsolete further file, or lacked a data file of a job with inputs.
The README listed these forms but the third, which a review of the comparison found.

**Cause.** A compared node ran `__init__` only for other paths and only if it had the inputs, and it reported only a superset of the fingerprint's files.

**Fix.** It also runs `__init__` if a cache has other sources, and first fetches the inputs from the validating node. After a successful `__init__`, it votes as
its workers would decide (`check_fingerprint`), unless it has read the same bytes.

**Rejected.** Zero-filled inputs would need no transfer, but a constructor could store a cache that it has derived from them.

**Cost.** Where paths or caches differ, the inputs are copied to the compared nodes, and the model is imported once more. A job whose files half of the nodes would
refuse is now refused, although the validating node could solve it alone. That includes files that are named after their host and have other bytes.

**Tests.** `tests/models/test_model_comparison.py`.

## A continuation that 8fb0f03 queued

An independent test of the upgrade, run by a model, found that such a run failed or stayed queued if `__init__` read a data file. It has no fingerprint,
so the compared nodes took each of their inputs for an added one. The request now says so with `accepts_any_model`, and only the model ID is compared,
which is all that the run's workers compare. Test: `tests/upgrade/test_queued_python_run.py`.

## A node without the job's inputs

A review of the known issues found that a compared node that could not fetch the inputs, as with a full disk, confirmed files that it had not compared.
One full disk of three thus let an outdated node decide. Such a node now counts as one that cannot load the model.

**Cost.** Where the nodes' listings or caches differ, a job with inputs gets 503 if most nodes cannot fetch them.

**Test.** `test_node_that_cannot_fetch_the_input_confirms_nothing`.

**A regression.** An independent test of that fix, run by a model, got 503 for a job with a stored input of 16 MB and a new one of 16 bytes, with 24 MB free.
The check of free space summed all inputs on every poll, including those that were stored or had just arrived. It now sums only
those without a file. Test: `test_stored_input_needs_no_free_space`.

## Open at 906f353

`tests/known_issues/test_model_digests.py` and `test_perturbed_states.py` have a test of each form.

| Form | Why it stays |
|---|---|
| An outdated file outside the model directory | The traced files there include valid per-host ones, such as host files, licences and archives that only grow, so their bytes cannot decide. Comparing the nodes' probes would cover only three steps, run the solver on half of the nodes for every job, and refuse clusters whose libm differs. |
| An input with the same bytes under another name | A node's trace is the same for `flux.txt` renamed to `sink.txt`, and for copies that are named after their hosts, which 8fb0f03 accepted. |
| A missing data file, if half of the nodes lack it, and the others cannot fetch the inputs within 30 intervals or half of their free space | Their reply equals that of a node that cannot load the model, which must not block a cluster of two. Another reply needs a new field. |
| A refused variable of pure rounding noise | Its samples equal those of an outdated variable of small magnitude. An allowance was tried, and gave wrong results. |
| Refused copies of a cache of `get_initial_state`, without extended attributes | Such a copy looks like an outdated input. |
| An unsampled initial value of a perturbation, from an external or a compiled model's file | External files may validly differ, and a compiled model is not traced. No digest of the state tolerates another libm, so the client would have to upload the unperturbed state, which needs a new key of the job. |

## Ended by bundles

A run now has [one immutable copy of its model](../jobs-with-bundles.md), so no file is traced or compared. The tests of the
rule are `test_node_with_outdated_files_does_not_decide_what_a_name_means` and
`test_perturbation_starts_from_the_initial_file_of_the_bundle`.
