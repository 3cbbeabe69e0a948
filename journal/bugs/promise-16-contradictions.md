# promise-16: the documents contradict each other

**Found by** a comparison of the documents, made by a model.

**Two bugs were behind them.**

- A failed `fetch` left a file: each NetCDF file got its name before the next file or `--raw` was written, so a full disk
  could leave new means beside old snapshots. All are now closed and fsynced first, and renamed last. A failed rename, or a failed
  fsync of the directory after it, can still leave complete files. They stay, since they may have replaced the only other copy.
- `openapi.yaml` allowed 16 inputs, so a validating client refused every large split input. A node takes 32, and 768 parts.

**Why a failed rename is not undone.** An undo needs a rename or an unlink in the directory in which one has just failed, so it cannot be guaranteed. It is also unsafe: POSIX has no conditional unlink,
so it could remove the file of a concurrent `fetch` that has since taken the same name and exited with 0. The files that stay are complete, and each has its `run_id`. This was argued, not built.

**The rest was text.**

| Contradiction | What the programs do |
|---|---|
| Limits of runs, nodes and states | The README gave the design's size as the limits. It now gives both. |
| 4, 10 or more states of disk per slice | `plan` reports 4, 10 on iterated segments, and 36 with the latency schedule. |
| Failures that guarantee 6 omits | A run cannot complete without its model's version or its predecessor. `cli.md` lists all 15 codes. |
| 12 domains survive fewer machines than 3 | Both figures hold; the guarantee excludes 10 to 15 domains. The restart is hang-15. |
| Recovery in 6 or 12 s | The second is for a node that still sends. A slow node's model fault is promise-13. |
| Nothing is assumed of a coarse solver | Runs completed and passed `verify --serial` with one that returned an error, NaN, negative work or other bits in each process. One that exits gives `worker_failure`. No result was wrong. |
| Stopping a node is safe, with or without `drain` | The first means the results, the second the copies and the availability. |
| Stored runs stay readable | `fetch --raw` needs no model. |
| Other errors are final | Except 401 during a rotation. Inputs must be uploaded again to another node. |
| HTTP or TLS on loopback | `api_url` decides. |
| The client does not guess | Divergent currents are refused over HTTP, and missing water is input-5. The year 1 for a start date that the model cannot represent is a stated rule. |
| Workers can read the key | [security-4](security-4-shared-credentials.md). |
| A deleted run's request ID | 404, and exit code 2. |
| A queued run has no expected finish | It has one. |

**Tests.** `test_failed_fsync_of_directory_leaves_no_file` is expected to fail. These pass:
`test_failed_write_of_*` in `tests/cli/test_file_system_errors.py`, `test_document_and_node_have_the_same_limit_of_inputs`,
`tests/docs/test_documented_codes.py` and `test_queued_run_has_an_expected_finish`.
