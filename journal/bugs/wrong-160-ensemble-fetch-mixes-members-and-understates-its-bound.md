# `fetch --ensemble` keeps another ensemble's members, and understates its bound

**Found by** an independent test of the clients, run by a model.

**Symptom.** For a command model, a second ensemble of two members left the first one's `member_002` and `member_003` in the directory. With float32 means at tolerance 0, the summary had
`error_bound` 0 and the true error was 1.4e-6.

**Cause.** The fetch never looked at the members that it did not write, and took only each trajectory's bound.

**Fix.** A directory with a member that the fetch would not replace is refused before anything changes; deleting it could destroy the only copy. The summary's bound is the largest of the trajectories,
means and snapshots. The file beside a NetCDF result gets the checks of a single run.

**Test.** `test_ensemble_is_not_mixed_with_the_members_of_another` and `test_bound_of_an_ensemble_covers_its_rounded_means` in `tests/cli/test_destinations.py`.

## A fetch that fails midway

Each member of a command ensemble was committed as soon as it was downloaded. All are now staged and checked first. During the renames, the directory has a file `PARTIAL` and no `ensemble.json`.

**Cost.** The disk holds both ensembles until then. **Test.** `test_failed_ensemble_fetch_does_not_mix_two_ensembles` in `tests/cli/test_kept_results.py`.
