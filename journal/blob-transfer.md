# Moving and verifying 16 MB states on one core

## Problem

A node has one core, shared with its solver, and every state that it sends, receives or reads costs
that core time. Heartbeats must also keep flowing during a transfer and while the disk stalls.

All figures are from `build/bin/io_benchmark` on a 32-core Zen 5 virtual machine: loopback, ext4,
medians of 30 repetitions, three interleaved runs per variant. The load average was 45 to 65 from other
work, so elapsed times were useless (20 to 240 ms for the same transfer) and we compare CPU time. It
is inflated too: AES-GCM took 4.2 ms per state on the quiet host and up to 10 ms under load.

## Roofline

| Per 16 MB state, quiet core | Sender | Receiver |
|---|---|---|
| AES-128-GCM (`openssl speed`: 3.8 GB/s; OpenSSL 3.0 does not use VAES) | 4.2 ms | 4.2 ms |
| SHA-256 (1.5 GB/s) | none | 10.8 ms |
| Measured in the least disturbed run | 8.4 ms | 30.7 ms |

In a profile of the receiver at 33.6 ms, SHA-256 took 12.9 and AES-GCM 4.9. The other 16 ms were
spread over the kernel's TCP, wake-up and ext4 code, with no symbol above 2.1 ms. The sender at 10.8 ms
spent 4.7 in AES-GCM. Both ends are therefore at about twice their cryptographic floor. Kernel TLS was
not available. A 16 KiB blob takes 0.22 to 0.40 ms from offer to reply.

## Options

| Variant, each against the final design | Sender, ms | Receiver, ms | Verifying a stored blob, ms | Kept |
|---|---|---|---|---|
| Final: 256 KiB per write | 11.9, 13.6, 14.0 | 36.2, 36.7, 39.0 | 1.4, 1.5, 1.7 | |
| One 16 KiB record per system call, as `ssl::stream` does | 14.2, 16.0, 18.9 | 31.0, 36.4, 40.5 | | no |
| The receiver skips SHA-256 | | 18.5, 18.6, 22.6 | | no |
| SHA-256 on every use | | | 13.5, 16.0, 65 | no |
| XXH3 built for SSE2 only | | | 2.1, 2.7, 3.0 | as the fallback |

- **Batched writes** save the sender about 3 ms. We expected as much from a 128 KiB read buffer, which
  the first row had and the second lacked. It gained nothing, and we removed it. `TlsStream` stays
  because it also holds no buffers while idle, and can move to another thread after the hello.
- **The receiver could trust a checksum from the sender**, who has checked the digest. That halves its
  time, and was our best remaining gain. We left it: 11 to 17 ms per hop is 0.1% of a 15 s solve, and
  with it one faulty node's wrong bytes would spread under a right name.
- **The sender does not verify.** The receiver's digest covers the sender's disk too, and its reply
  tells the sender when to check its own copy.

## Compression

Between virtual machines the link limits a transfer, not the core: plain TCP needs 72 to 239 ms for
16 MB. The table gives the encoded size over the original, for full-size states after 4,000 and 24,000
steps. Differences are taken of the bit patterns, and each is stored without its leading zero bytes.

| Encoding | AN | DNW |
|---|---|---|
| zlib, level 1 | 0.78, 0.73 | 0.67, 0.72 |
| First differences | 0.73, 0.67 | 0.62, 0.67 |
| Second differences | 0.72, 0.65 | 0.59, 0.62 |
| Fourth differences, chosen | 0.68, 0.61 | 0.54, 0.54 |
| Sixth differences | 0.66, 0.64 | 0.56, 0.56 |
| Second differences in both horizontal directions | 0.66, 0.59 | 0.52, 0.52 |

The last row needs the array's shape, which the transport does not know. Encoding a state takes 4.3 ms
and decoding it 3.5 ms; at `-O2` both take twice as long. By itself, compression shortened the mean
transfer from 208 to 168 ms on idle machines and from 309 to 224 ms on busy ones, and did not raise the
daemon's CPU time ([real-night-without-gangs.md](real-night-without-gangs.md#the-fixed-cost-of-a-hop)). We did not measure a 10 Gbit/s
link, where it should gain nothing.

A new framing version would have made every node restart at once. ALPN selects the encoding per
connection instead, and unencoded content is needed for small blobs anyway.

A second look at three states of a night found little more. With a width in bits for each block of
eight residuals, the sizes fell from 0.54, 0.66 and 0.66 to 0.51, 0.62 and 0.62, and with the best
two-dimensional predictor as well to 0.47, 0.57 and 0.57. We did not build it.

## The first state on a connection

Timers in the sender showed that it took 160 ms to write a connection's first state to the socket, and
105 ms for a later one. We blamed the handshake at first, which takes 15 ms, and then BBR's start, but
CUBIC was no faster. The cause was the receive buffer, which starts at 128 KiB.

With an initial window of 4 MiB the first state took 92, 103, 103 and 114 ms, against 136 to 174 ms
without it ([the trials](real-night-without-gangs.md#the-rest-of-a-hop)). These links have packets of 60,000 bytes; we
did not measure an ordinary MTU.

`SO_RCVBUF` would disable autotuning and is limited by `net.core.rmem_max`, which is 208 KiB on many
hosts. Linux also enlarges the buffer for `SO_RCVLOWAT`, without either drawback, so the receiver sets
that option and resets it. The size is a limit, and an idle connection uses no more memory.

## Keeping the event loop free

Writes to the page cache block when the disk is slow, and so do renames and unlinks. Transfers
therefore run on a second thread, and the protocol needs their effects in its own order: a removal must
precede a later arrival of the same blob, and a late "synced" must not describe a newer file. Rather
than order the file operations, the store separates them from visibility. Any thread commits a file and
gets a pin; only the event loop publishes or removes; and a file is unlinked when it is neither
published nor pinned. A second copy never replaces an intact file, which may be the fsynced one.

## After a partition

TCP's retransmissions back off to minutes, so connections have `TCP_USER_TIMEOUT` of 4 s and are then
opened again on demand. We cut two nodes apart with a wrong neighbour entry on a veth pair, which drops
packets silently, for ten durations from 0.5 to 20 s. The first message arrived 0.12 to 1.06 s after
the heal, with heartbeats once per second.

## Idle cost

1,000 idle daemons on one host had 4 threads, 32 descriptors and 4.3 MiB (PSS) each, and used 3.4 cores
together, for the protocol's ticks and heartbeats.
