# A continuation converted a forcing file differently from its first run

**Found by** an independent test of the numerics, run by a model. A continuation that gave the first run's
`surface_temperature` file again was 1.3 K from one run, with `error_bound = 0`. With `[model.region]` repeated, a
file that lacked half of the open water was accepted.

**Cause.** The reader tells zeros on land from data by each cell's wet fraction, which no run stored, so a
continuation rounded it to 0 or 1. With a `region` or an `initial_temperature`, it got no land of the earlier run at all.

**Fix.** A job with a bathymetry stores the fractions as the derived input `wet_fraction`. A continuation always
passes the earlier basin to the reader, and a `region` only defines axes to compare. After a run without that input,
a cell that mixes zeros with other values is ambiguous, and is refused unless the job sets `missing_value` or repeats
the bathymetry.

**Rejected.** Storing the input only if a cell is partly wet would keep more digests, but its absence would then
mean either "no such cell" or "unknown", also in a new continuation of an old run.

**Cost.** A new job with a bathymetry has one more two-dimensional input, and so another `problem_sha256`. Its states
are the same. `is_same_job` ignores the input if the stored job lacks it, so stored request IDs still match.

**Test.** `tests/runs/test_continuation_inputs.py`.

**A regression.** An independent test of this fix, run by a model, had a continuation of 8fb0f03 refused for one true zero in open water.
Zeros are no longer ambiguous if the file marks land as missing, or if they could cover at most half of the land. A stored continuation
with ambiguous zeros keeps its request ID ([input-8](input-8-truncation-and-coverage.md)). The same test file shows the true zero.
