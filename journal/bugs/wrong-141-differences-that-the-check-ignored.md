# The split check ignored differing records, copies, attributes and stamps

**Found by** an independent test of MITgcm, and one of suspected bugs, run by a model.

**Symptom.** Each later slice of MITgcm began with `Qnet` = 0 for 412 W/m². Two slices had different files of one name. A total in `add_offset` was 5 for 20. A stamp of the cold start made `verify --recompute` fail.

**Cause.** The comparison only searched the slices for what one launch wrote, and never asked whether they contradict it. It skipped attributes, and repeated one restarted launch.

**Fix.** `compare_outputs` works in both directions. Each record with a time must equal the single launch's in the files of its kind, or else an earlier slice's, and two copies of a snapshot must be equal. A variable includes the attributes that
encode it, and a state its numeric attributes. Each series must come out equal twice, so the cold start is repeated if it wrote a series of its own that differs from the single launch's.

The first check may restart at a time of which one launch has no record, so that a wrong first record has no counterpart. So each slice also passes on a hash of its last record or file of each kind. A successor that
begins with other bytes for that time is compared (wrong-140), at any boundary.

Each NetCDF file is now read once, into digests, and closed. That also ends promise-142: too many open files, and time that was quadratic in the tiles.

**Rejected.** Pairing by pattern: a wrong record of zeros equals that of a tile on land. Comparing all attributes: models record their launch's files and ranges there.

**Cost.** Jobs with such records now need `launch_dependent_variables`, and one with differing raw snapshots must not write them. For such a stored run, `verify --serial` gives that error, and no node can recompute its first slice. `fetch` regenerates states without the check.

**Test.** `src/restart/output_comparison_test.cpp`, `test_stamp_that_only_the_cold_start_writes_is_named`.
