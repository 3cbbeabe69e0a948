# Delivery

**Problem.** Results left the cluster only through a live client, so nothing could be thinned or expired safely, and `fetch --output x.zarr` wrote HDF5.

## What is written

| Option | Outcome |
|---|---|
| Each state blob unchanged as a chunk, with JSON beside it | Not built. Land would be 0 instead of the fill value, and means, integrals and per-record bounds need the arithmetic of the NetCDF writer anyway. |
| NCZarr in libnetcdf | Not built. Debian's build has no S3, and the daemon would need HDF5. |
| `ResultWriter` over an interface with two encoders | Chosen. `xarray.testing.assert_identical` holds between the two formats, decoded and raw. |

Small variables have 1,024 records per chunk, since xarray reads all of `time` when it opens a data set. Their last chunk therefore changes, and is treated as metadata.
A wrong guess was that each of them has one value per record: `time_bounds` has two.

## Who writes

The first plan had each slice's owner upload its slice, and the record count the delivered ones. It was dropped without a trial. Owners are compute nodes, which
vanish and should hold no credentials, and a mean spans owners. One storage node per run needs a single change of the register, at the end.
The cost is a second transfer of most blobs, and that a node that takes over reads the run again to rebuild its integrals and bounds.

`ocean-heat` had no stored description, because clients create the model. Doing that on the delivering node would tie delivery to the model's version and the
inputs. Validation now stores the fields of a job with `deliver_to`.

## A paused writer

A node that resumes after another has finished would write a shorter `shape` over the complete one, after thinning has released the states.

| Option | Outcome |
|---|---|
| A lease | A pause between the check and the write defeats it. |
| Rewrite the metadata on completion | The stale write can come later still. |
| `flock` in a directory | A paused holder blocks its successor. |
| Compare-and-swap on versions that were read before the run's status | Chosen; see [the protocol](../docs/internals/delivery.md). A server that ignores the conditions is detected with two PUTs, and refused. |

`RunDeliveryTest` pauses a writer before each of its requests, and fails each of them in turn.

The confirmation compares each chunk's size, and does not read it back: that would repeat 8 GB of transfer per run after its last slice. A bucket has checked
`Content-MD5` at the upload. A chunk that another program replaces with one of equal size is not noticed.

## libcurl

`parareald` is promised to need only glibc, so it loads libcurl with `dlopen` if it has a bucket. Debian 12's 7.88.1 signs correctly for SeaweedFS 4.18, over
HTTP and HTTPS, given an escaped path, no query and an explicit `x-amz-content-sha256`. Keys with spaces, `=`, `+`, `%` and non-ASCII letters pass. No other server was tried.

The configuration's errors quoted secrets in two ways: a TOML syntax error prints its line, and an unknown key its value. A test found the second.

## Measurements

[performance.md](../docs/performance.md#delivery) has the figures. The delay after the last slice was under 2 s against a target of 30 s, so nothing was tuned.
Not measured: 512 slices, a store with real latency, and a takeover late in a full-size run. The simulator does not run deliveries.
