# Testing upgrades

After 0.1.0, nothing checked that a later build opens a stored cluster. A change to a stored message, a
scheme default or a kernel could have lost runs or changed their bits, with every test passing.

| Option | Verdict |
|---|---|
| Build the release in the test | Rejected: a second full build, and it needs the git history. |
| Golden files for each stored message | Rejected: they do not show that a half-finished log replays to the same bits. |
| **An archive of a stopped cluster, with the release's own answers** | Chosen: 542 kB, and 11 s per test run. |

- The first archive had 8 x 6 x 4 cells, 24 slices and a tolerance of 1e-5, and took 2.7 MB: the nodes
  held 7,600 blobs, which do not compress. It now has 6 x 5 x 3 cells, 16 slices and 1e-4. The generator
  asserts that submission gives no warning, because a job this small could fall back to a simpler method.
- The roster stores addresses. On new ports the nodes would first dial the old ones, which may belong to
  another program, so the test keeps the ports and takes a lock.
- The test also repeats each submission with its request ID. That compares the whole completed job, so a
  new scheme version or default would refuse a workflow's retry.

## A rolling upgrade by hand

Six local nodes of 0.1.0 ran a throughput and a latency job on 64 x 64 x 16 cells, whose states are large
enough for the new chunk encoding. One node was restarted on the new build every 4 s, and after each a
further job was submitted, by the old and the new client in turn. All eight runs completed, with the bytes
of `run --in-process` of 0.1.0. This is not in the test suite, since it needs the old executables.
A downgrade was not tried.
