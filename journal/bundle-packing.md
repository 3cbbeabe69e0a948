# What goes into a bundle, and how it is packed

## Problem

A bundle is a model's whole root file system, so it must have every file that the model needs, without tracing the model. It is rebuilt by
each submission, and a retry with the same request ID must find the same digest. Targets: the Python tutorial's first submission under 15 s,
one after an edit under 2 s more than at 906f353, and one upload of a 500 MB conda environment.

## Options

**Which Python packages.** Debian's `dist-packages` had 455 MB on the test host, before its libraries; the tutorial needs 122 MB in all.

| Option | Outcome |
|---|---|
| All of `site-packages` | Chosen for a virtual or conda environment, which is its user's declaration. Too large for a system's, where every installed package would also change the digest. |
| NumPy and a declared list | `import scipy` would need a second declaration. Kept only for dynamic imports. |
| Import the model and read `sys.modules` | This is tracing, and runs the model's code outside its host. |
| Metadata alone | Debian strips the requirements of pandas and xarray. |
| Import statements alone | netCDF4 imports cftime from compiled code. |
| Import statements and metadata | Chosen. A miss is an `ImportError` on every node alike. Parsing xarray, pandas and SciPy costs about 1.5 s; NumPy is not parsed. |

A wrong guess: the standard library without data files. Debian's pytz opens `/usr/share/zoneinfo/tzdata.zi` on import, so pandas failed. The time zones add about 630 entries and 1 MB.

**Bytecode.** The proposal was to copy valid `.pyc` files and mark them unchecked. But they exist only for the modules that somebody has imported, so an
unrelated `import` between a submission and its retry would change the digest. Leaving them out of the digest would run bytes that it does not cover.
They are therefore compiled, in one process per directory, and cached. Two empty caches gave equal digests, with Python 3.11 and 3.12.

**Libraries.** The loader itself lists them. It sees the model's directory as `/proc/self/cwd`, so that its output tells a library found through
`$ORIGIN`, which must move to `/model`, from one found through an absolute path. `/etc/ld.so.cache` changes with each installed package, and is
bundled only if the loader's answer differs without it.

**No cache of file digests.** Hashing all 585 MB again takes about 1 s, and a cache by size and time would be one more guess. Only the pure functions, compression and
compilation, are cached.

**Pack boundaries.** With packs of a fixed 16 MiB, one added file would shift all later ones. A chunk instead ends its pack with a probability that is proportional to its size, drawn
from its digest. The model's own file has a pack to itself.

**The unpack cache** syncs nothing. Each process hashes a layer once, which also covers a power loss and edits by root, and all nodes of a local cluster can share one copy.
A damaged layer is renamed, not repaired in place: an unisolated model that has read a damaged file must still fail its check.
For that reason too, a file that was changed and restored counts as changed. A first version did not compare the machine's links, and would have
accepted a node whose alternatives select another BLAS.

## Results

One AMD EPYC host of 32 cores, at a load of 15 to 30 from other work. The library alone, with up to 8 threads, in one trial each:

| Environment | Entries | MB | Packed MB | Blobs | Create: cold, warm, s | Unpack; verify, s |
|---|---|---|---|---|---|---|
| C | 16 | 3 | 1 | 4 | 0.06, 0.02 | 0.02; under 0.01 |
| Open MPI | 368 | 21 | 8 | 5 | 0.54, 0.34 | 0.11; 0.03 |
| System Python, before the time zones | 2,564 | 122 | 36 | 16 | 1.4, 0.31 | 0.47; 0.16 |
| With xarray, SciPy and netCDF4, likewise | 6,914 | 306 | 94 | 32 | 4.5, 2.2 | 1.2; 0.47 |
| conda with Numba, SciPy and netCDF4 | 14,431 | 585 | 184 | 64 | 3.7, 1.1 | 2.8; 0.77 |

A later check without isolation calls only `lstat`: 7 ms for the system's Python, 42 ms for conda.

`benchmarks/bundles`, on 3 local nodes, alternately with 906f353; medians and worst of 3. The restart that 906f353 needs after an edit is not counted.

| Submission, s | 906f353 | System Python | conda |
|---|---|---|---|
| First | 0.68, 0.73 | 2.7, 3.2 | 8.7, 11.7 |
| After an edit | 0.57, 0.66 | 0.69, 0.69 | 1.9, 2.1 |
| New blobs, first; after an edit | | 36.7 MB; 1 kB | 185 MB; 1 kB |
