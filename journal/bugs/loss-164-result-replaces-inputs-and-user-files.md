# A result replaces the job's start state, or the user's arrays

**Found by** independent tests of the clients, of command models and of Zarr, run by models.

**Symptom.** `run --raw` and a command model's `serial` overwrote the only copy of the state from which the job started. `fetch --output NAME.zarr` deleted arrays that xarray had added, and a whole store of derived data.

**Cause.** Only the NetCDF paths were compared with the inputs on every route; after a cluster's solve, the job has no local paths. Any directory with a `.zarray` counted as part of a result.

**Fix.** `ProtectedInputs` has the inodes of all jobs' inputs and of their ancestors. It travels in `OutputOptions`, and every writer asks it. `run` applies the writers' checks before it submits.

- A name that the user did not give, as `run`'s `NAME.nc` or `NAME.snapshots.nc`, replaces only a result.
- A Zarr directory is replaced only if each entry is in its `.zmetadata`, and all metadata has our own encoding. zarr-python indents what it writes.
- Writing a command model's slice again keeps added files. Another slice replaces it only if its files still have the digests of its `slice.json`, and removes the old `run.json`.

**Rejected.** A manifest file in each Zarr result would make fetched and delivered stores differ, and refuse all earlier results. A NetCDF file that the user names is still replaced, as documented.
A chunk that a program overwrites without touching the metadata is not detected, just as an edit of such a file.

**Cost.** Replacing another command result reads it once. That check comes after the solve, since it needs the new digests.

**Test.** `tests/cli/test_destinations.py`.

## Changed chunks, and files that the user names

The first fix left two forms. `fetch` cannot know a stored job's local inputs, so no command now replaces a NetCDF file that parareal did not write. An empty or unreadable file is still replaced.

A Zarr result now has a digest of its chunks, which is checked before it is replaced ([loss-500](loss-500-copied-zarr-destination.md)).

**Test.** `tests/cli/test_kept_results.py`.
