# wrong-19: a false growth bound was certified

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** A model declared L = 1, and magnified differences 500,000 times in the second half of slice 13 of 16. The run completed far
outside its tolerance.

**Cause.** The probes cover three steps of a few slices. Two fine solves of a slice test the bound too, but an accurate coarse solver lets each
slice be accepted after one.

**Fix.** A coarse solver that is so accurate usually shares the fine solver's growth. So each slice solves its first start state and a perturbation
of it with the cheapest coarse solver. If the difference exceeds twice the bound, and the slice has had one fine solve, two probes of the fine solver over
the whole slice decide. Only they can fail the run.

Certificates include the work and must be equal on a replay, so `SchemeParameters.screens_growth_bound` limits this to new runs. No output bit changes.

**Cost.** Two coarse solves per slice, at most 1/32 of a fine solve by the model's estimate, and four fine solves per suspicious slice.
The work ratio's prediction omits both. Such jobs get a new `problem_sha256`.

**Rejected.** A perturbed fine solve of every slice doubles the work of all correct models, and still tests one direction of millions.
Allowing coarse solvers of up to 1/16 added 5 to 10% of work, which broke the limits of eight tests of the methods.

**Open, with no complete fix.** The service sees a solver only at finitely many arguments. For any such set there is a solver that agrees with a correct one
on it and breaks the bound at the serial state, unless the set has the serial states, which is `verify --serial`. The same holds for hidden state and
split invariance. The screening misses growth that the coarse solver lacks, or of less than twice the bound per slice. It is omitted for models that are
split, or whose coarse solvers all cost over 1/64 of the fine one.

**Tests.** `tests/runs/test_growth_screening.py`. `test_growth_that_the_coarse_solver_lacks_is_not_certified` in `tests/known_issues/` shows the open part.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.
