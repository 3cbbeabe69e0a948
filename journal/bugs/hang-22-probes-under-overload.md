# hang-22: searches for relays add load to an overloaded cluster

**Found by** a benchmark of [512 processes on 10 cores](../protocol-cost.md#512-processes-on-10-cores), run by a model.

**Cause.** A probe has a fixed timeout. If every message is late, all routes fail, and each search opens connections: from the node to a
relay, and from the relay to the peer. Failed bulk probes are also repeated every second, each on a new connection.

`OverloadTest` shows it on 48 idle simulated nodes for 60 s. Without delay, they send 49,536 messages and make 192 handshakes.

| One-way delay | Before: messages, handshakes | Attempt 1 | Attempt 2 |
|---|---|---|---|
| 0.2 to 0.4 s | 174,395; 1,706 | 173,260; 1,723 | 112,527; 1,746 |
| 0.4 to 0.8 s | 149,044; 1,862 | 148,954; 1,390 | 113,245; 1,357 |
| 1 to 2 s | 159,397; 3,273 | 158,932; 2,816 | 128,198; 2,640 |

1. While most routes fail, only peers with a working route are tried as relays.
2. While most peers are heard but answer their probes late, the same, and searches are also eight times slower.

Both were discarded. Handshakes took 60% of the daemons' time in the benchmark, and neither removes the relay's connection to the peer.
No search at all in that state would cut off a node whose outgoing links are mostly broken, which looks the same from that node.

**Fix.** A link is blamed only on evidence that others are faster. While a probe is unanswered, the node sends *control probes* over links that are not in
doubt. A new relay needs a prompt control answer, and the probe timeouts follow the median of three. A node whose outgoing links are mostly broken still searches,
after 12 rounds. A node whose own links are all slow would inflate its timeouts and never be excluded, so a bulk probe uses the lower factor of its two ends.
A full mesh needs no new connection for a relay, and sends no control probes.

An adaptive timeout alone was rejected by argument: it needs two round trips to adapt, in which the searches open most of their connections. The median of
all probes was too: bad links are probed most often, and would dominate it.

The first version sent a control probe with each routine latency check, and 64 busy nodes sent 1.5 probes per second each. It now waits a tick.

**Test.** `OverloadTest` requires under 1.5 times the healthy messages and handshakes at all three delays. The simulator charges no time for a handshake, so it shows
the added load but not the collapse. The benchmark of 512 processes was not repeated.
[Saturated storage nodes](../compute-placement.md#saturated-storage-nodes) had a feedback loop of their own.
