# The HTTP API, the Python client and the status page

All timings are from one 32-core AMD EPYC VM over loopback, while other work kept its load average
between 24 and 155. They show proportions, not limits. Where an option has no number, it was
rejected by reasoning and not built.

## Downloads share the event loop with heartbeats

A night's results are 330 GB, and they leave through the thread that also runs the protocol. The
node verifies a blob on its transfer thread and hands the API a mapping of the file, whose pages are
then resident. The API writes from that mapping in steps of at most 1 MiB, with no copy of its own.
The mapping could raise SIGBUS and was later replaced by reads ([library-audit.md](library-audit.md)).

| Transport, `curl` reading the 16 MB blobs that one node holds, three passes | GB/s | Daemon CPU-s/GB |
|---|---|---|
| HTTP, one connection | 0.84 to 0.93 | 0.57 to 0.62 |
| HTTP, four connections | 1.25 to 1.29 | 0.52 to 0.54 |
| HTTPS, one or four connections | 0.23 to 0.31 | 1.41 to 1.63 |

The CPU figures include the verification. HTTPS ran later, under a higher load. Its 2 Gbit/s per
node is enough because a result is spread over all nodes. `ssl::stream` makes one system call per
16 KiB record; a buffered TLS writer is the next step if single links become the limit.

- `sendfile` would serve only plain HTTP, which exists only on loopback.
- Verifying while sending would hide the verification's latency, but the status line would already
  have promised a good blob. Verifying first lets the node discard a corrupt copy and fetch a
  peer's within the same request.
- Beast's `tcp_stream` re-arms a timer for each operation, so for each TLS record. One check of a
  deadline per second and connection replaces it.

## The expected finish needs every other run

A run's finish depends on all active runs, and listing them costs one quorum read each. With 512
nodes and 200 active runs, the first listing took 1.4 s, because it opens connections and fetches
every job once; later ones took 66 and 87 ms. A listing per status request would make `wait` on 200
runs quadratic. So each node caches the jobs and their progress for 10 s, and computes the forecast
afresh with the requested run's current progress: 0.93 ms of CPU for 200 runs. A status request
waits at most 1 s for a refresh, so an unavailable run cannot block the status of another.

The API first reported a run as `queued` until its first slice was saved. That was wrong: a serial
run of four slices would be "queued" for hours while it computed. Nothing waits for admission, so an
active run is always `running`, and its activity shows which tasks wait for a slot.

## A long poll is repeated quorum reads

The node repeats the read at an eighth of the poll's age, from 100 ms to 1 s. The first bounds,
25 ms and 500 ms, assumed polls of many seconds. But `parareal wait` sends polls of 0.5 s, which
then come to 17 reads each instead of 6 (calculated). On 8 nodes with three small runs, record reads and
synchronization were 54% of all messages. A notification from the record's holders would remove the
polling, at the price of subscriptions that must survive their failures.

## How much of the client is Python

Wrapping the executable for everything would repeat no logic, but a workflow host would need the
executable and its NetCDF libraries just to follow a run. Reading job files and NetCDF in Python
would repeat the regridding and could change the bits. The package therefore speaks HTTP for
progress and states, and calls the executable for anything that involves a file.

`benchmarks/clients` showed one gap that was the package's own. Reading 64 full-size states one
after another took 1.80 s, because the node's verification, the transfer and the client's digest
ran in sequence. `iterate_states` downloads four ahead on threads and takes 0.73 s. On 512 states
of 66 kB it is slower, 0.69 s against 0.51 s; those requests are bound by the interpreter. Reusing
an existing file in `open_dataset` would save its 2 s per GB on a second call, but would trust a
file that the user may have changed.

## The status page

The page is a few ES modules and SVG, with no library, so the content security policy can be
`default-src 'self'`. Each chart is one path per colour, and table rows are reused. Until the map is
drawn it took 0.42 s with 512 nodes and 200 runs of generated data, and 1.2 to 2.4 s against 512
real node processes with 200 active runs, at a load average of 155.

- A map needs 320 kB of a 16 MB state, so blobs take `size_bytes`. The serving node still copies the
  whole state from a holder, since only a whole state can be verified: 148 ms per full-size map,
  against 36 ms on a small grid.
- The mean work ratio was first a plain mean over runs. Right after 176 new runs joined 24 older
  ones it read 1.28, although the older ones that were listed had 2.1 to 2.9: the first slices of a
  run are cheap. It is now weighted by progress.
- At 512 slices a column is one pixel wide, so the sweep chart follows the unsaved slices and shows
  the whole run as a strip. The record keeps only a saved slice's count of fine solves, so the chart
  cannot show in which sweeps those ran.

## Times of the Python client and the page

Measured with `benchmarks/clients RUN... --repeats 3` on complete runs of four local nodes, over
loopback on a shared 32-core AMD EPYC VM. The figures are medians.

| Operation | 32x32x8, 512 slices (34 MB) | 200x200x50, 64 slices (1 GB) |
|---|---|---|
| `get_status`, `list_runs` | 2 to 3 ms | 1 to 2 ms |
| `iterate_slices` | 25 ms | 4 ms |
| `read_state` | 1.4 ms | 34 ms |
| `read_state` of each slice | 0.81 s | 1.84 s |
| `iterate_states` | 0.99 s | 0.71 s |
| `open_dataset` | 0.56 s | 1.4 s |
| Status page: load until the map is drawn | 0.26 s | 0.30 s |
| Status page: another slice's map | 46 ms | 136 ms |
