# test-3: unexplained failures on a busy host

**Found by** models that ran the tests and fault histories on a shared host.

## Not reproduced

These ran on 18 cores, with a load average of about 70.

| Failure | Attempt | Lead |
|---|---|---|
| A new cluster of three did not form in 60 s | 175 first starts, with random pauses and kills in the first 2 s. Each formed within 0.9 s of the last fault. | None in the founding, identity and routing code. |
| The `slow-links` test | 12 of 12 passed. | Detection took 26 s of its 60 s. `LinkMonitor` probes every 15 s, and discards a failed probe if the peer was silent meanwhile, so three such probes exceed the limit. |
| A run with torn blobs took over 1.5 times as long | One run: 23 s against 18 s. | It compares two single timings. |
| A submission failed beside a node with little memory | 6 of 6 passed. | The script does not repeat a request after a 503. |

## Blobs of deleted runs stay on a disk for over 90 s

A blob's file is removed 10 intervals after its last pin. A node that restarts before that cannot tell it from a blob whose pin damaged metadata
has lost, and keeps it until it has caught up and 30 further intervals have passed. Every restart begins that wait again. With 0, 1 and 4 restarts,
30 intervals apart, the file went after 14, 43 and 134 intervals. That would explain the three histories, which were not examined again.

The wait stays: a deleted run's pin does not show that no other run needs the same bytes.
