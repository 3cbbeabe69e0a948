# The time of `scripts/test`

A run without a compiler cache took about 165 CPU-minutes, over 80 minutes on 2 cores. The guess was that
the simulator and the end-to-end tests were a large part. They are 3%: the rest is parsing and compiling.
The figures are user plus system time, on a 32-core EPYC virtual machine at a load average of 10 to 40,
which moves them by up to 2x.

| Step | CPU-minutes | Method |
|---|---|---|
| Release build | 39 | Extrapolated from 29 of 340 sources |
| `clang-tidy` | 18 | Measured |
| `sanitize` | 29 | Measured; nearly all in its two builds |
| `fuzz` | 7 | Measured; 0.3 in the fuzzers |
| `ctest` | 0.8 | Measured on 2 cores, in 31 s |
| `pytest` | 1.8, without the detached nodes | Measured on 2 cores, in 271 s |

| Change | Gain by itself |
|---|---|
| clang-tidy 22 instead of 19. It does not match checks against system headers. | 160 s to 55 s on the same 10 sources, run side by side |
| Sanitized builds link `libfmt.so` instead of compiling fmt in each source. | 147 s to 78 s on 10 sources under AddressSanitizer, alternating |

The release build keeps the header-only fmt, because `parareald` may need only glibc and Debian has no
static library. Unity builds were rejected without a trial: anonymous namespaces reuse names. A precompiled
header of the standard library, fmt and protobuf took one source from about 3 s to 2.4 s, within the noise,
and clang-tidy cannot read a header that g++ precompiled.

## Idle cores

On 32 cores, two checks set the wall time while they used about one core. The times are from a load average
of 40 to 60.

| Change | Gain by itself |
|---|---|
| `simulator_test` runs in 16 shards, with one test per seed. | `ctest`: 287 s to between 22 and 71 s |
| `pytest` runs concurrently with the other checks. | At most the time of the other checks; not measured on an idle host |
| Rejected: pytest-xdist with six workers. | 114 s without the upgrade tests |

With pytest-xdist, a new cluster could take the ports of a node that another test has killed and will restart.

## The message fuzzer

It ran 19 inputs per second, because each input simulated a whole run to deliver one message. The profile
was flat, and mostly the sanitizers' and libFuzzer's own hooks. Each input now injects 16 messages.

| Injections per input | Inputs | Time | Edges | Features |
|---|---|---|---|---|
| 1 | 500 | 26 s | 26,941 | 65,756 |
| 16 | 197 | 12 s | 28,446 | 96,683 |
| 16 | 500 | 58 s | 29,087 | 109,584 |

Its first minutes found two undefined conversions in the scheduler: a peer's job with a NaN step cost, and a
granted task with a slice index of -2^31.

## On two cores

`taskset -c 0,1 scripts/test` at 1ad9e1a, without a compiler cache and on a busy host, took 57 minutes and
90 CPU-minutes. Everything passed except one end-to-end test, which found
[a real hang](workers.md#a-child-that-stayed-stopped).

## Precompiled headers

A build of 906f353 with its tests took 67 CPU minutes. With fmt compiled once and three precompiled headers (libraries, tests, and
the protocol's with `wire.pb.h`), three builds took 41, 44 and 46, on another host and through a cold ccache. The two changes were
not timed apart; on six protocol sources, fmt alone had saved 22 to 31% and both together half.

- g++ 12 drops `#pragma GCC diagnostic` from a precompiled header. Three warnings that libstdc++ disables in `char_traits` came
  back, so they are now off.
- A precompiled header is not reproducible, and ccache hashes it. Two checkouts therefore share no objects unless they share that file.
  Worse, ccache 4.7 keys a header's recompilation by its previous output, and returned a stale one after a change of `wire.proto`.
  The build no longer uses ccache by itself.
- g++ 12 crashed on the `-O3` sources of a sanitized build, whose header had `-O1`. Those sources use no precompiled header.
- `-Og` for development builds saved only 14 to 28% on three sources.
- mold ran away with over 90 GB in one link, so the default linker stays.
