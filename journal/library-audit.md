# The code against its libraries' documentation

The I/O layer, the API, the client and the NetCDF code were read against what they rely on, in one
pass that was independent of their writing. Each test below failed on the code before its fix.

## Mismatches

| Subject | Assumption | What really happens | Fix | Test |
|---|---|---|---|---|
| mmap(2) | A verified mapping can be sent. | OpenSSL reads it in user space, so a truncation during an HTTPS download killed the node with SIGBUS. Plain HTTP hid this from the tests: send(2) only returns EFAULT. | The daemon maps no file; a download reads chunks. | `test_truncation_during_https_download_ends_only_the_download` |
| Process IDs | They make a temporary name unique. | Containers and hosts that share a directory have equal ones. Two `--raw` outputs with one parent then shared a staging directory, and the first published the other's states. | A random 64-bit suffix. | `WritersWithEqualProcessIdsDoNotShareFiles` |
| fsync(2) | A data directory that exists is durable. | Its entry needs an fsync of its parent, which neither mkdir(1) nor a killed node has done. | Every start fsyncs the writable ancestors. | `PathThatAnotherProgramCreatedIsFsynced` |
| SQLite | Lack of space is `SQLITE_FULL`. | Only ENOSPC from a write is. EDQUOT, and ENOSPC from fsync, are `SQLITE_IOERR`, so the reserve was never released and no commit, not even a deletion, could succeed. | Read the log file's errno. | `ReserveLetsABatchCommitOverQuota`, `ReserveLetsABatchCommitWhenOnlyFsyncReportsAFullDisk` |
| NetCDF | An unreadable numeric attribute is absent. | The library does not convert text, so `scale_factor = "0.5"` and `missing_value = "0"` were ignored and gave wrong input without an error. | Refuse them. | `NamesTheAmbiguityOfTheFile` |
| NetCDF | | The default fill values of 64-bit integers were not masked. The range check refused them, with a misleading message. | Mask them. | The same |
| rename(2) | It follows a symbolic link. | It replaces the link. The temporary file was beside the link's target, which may be on another file system. | Rename to the resolved path. | `ReplacesTheTargetOfASymbolicLink` |
| OpenSSL | A null from `PEM_read_bio_X509` is the end of the file. | It is also a damaged certificate. A node would not have trusted the second one during a rotation. | Accept only `PEM_R_NO_START_LINE`. | `TruncatedSecondCertificateIsRefused` |

Two fixes have no test. The client did not fsync `cluster.json`, the configuration files or the
`PARTIAL` label, and did not order that label's removal after the renames; observing this needs a
power loss. `CURLOPT_HTTP_VERSION` got an `int` where libcurl reads a `long`.

## Cost of the fixes

Old and new alternately, on a host with a load average of about 100, so only large effects would show.

| Operation | Before | After |
|---|---|---|
| `curl` of a 16 MB state over loopback HTTP, median of 31, ms; chunked reads only | 14.5, 15.2, 14.6 | 14.9, 15.5, 10.6 |
| `cluster up --nodes 32`, s | 2.36, 2.11, 2.01 | 2.42, 2.61, 2.23 |

## Read and found in agreement

| Subject | What was checked |
|---|---|
| fsync | A blob whose fsync fails is discarded, never fsynced again. The order is file, directory, verification. A file renamed before its fsync is verified by digest after a restart. The result of close(2) is checked. |
| SQLite | `synchronous = FULL` in WAL mode. The log is fsynced before the database opens, when closing a descriptor cannot drop SQLite's locks. `sqlite3_get_autocommit` decides the rollback. A failed commit is overwritten. `SQLITE_STATIC` values outlive their step. |
| OpenSSL | Both ends require a listed certificate. The error queue is cleared before each call. Writes go to a memory sink, so none is partial. Frames state their size, so no `close_notify` is needed. |
| Asio | Buffers live in the coroutine's frame. No `co_await` line has a temporary lambda, aggregate or conditional expression, which g++ 12 miscompiles. A closed descriptor is never used through its BIO. |
| libcurl | `CURLOPT_NOSIGNAL` leaves SIGPIPE enabled; under `strace`, every send of an HTTPS client had `MSG_NOSIGNAL`. The handle is reset before its buffers end. HTTPS without `certificate_file` is refused, which now has a test. |
| Signals | A worker's group is signalled only before its leader is reaped. SIGPIPE is restored for workers. The child of `fork` makes only async-signal-safe calls. SIGBUS in a worker triggers a check of the inputs. |
| CF | Results use `int64` and therefore declare CF-1.9. Missing values are masked before unpacking. Truncated classic files are refused. |

## Second audit: from 0.1.0 (2bae420) to f2c1d9c

Every change to the daemon, the protocol and the client was read. None gives a wrong answer, loses data
or uses unbounded memory.

**One finding.** In a rolling upgrade of three nodes, `parareal submit --retry-timeout 12` exited with 3
while the second node was down, and again while the third was. A 0.1.0 node does not answer
`HandoverQuery`, so an upgraded node cannot catch up, and a creation needs all three votes. The refusal
is safe and ends when the node returns, so the changelog states it and the code is unchanged.

| Subject | What was checked |
|---|---|
| Mixed versions | Clusters of 3, 5 and 20 nodes were upgraded node by node under runs with 1.2 MB states. All 22 runs had the bits of 0.1.0's in-process run. The versions' table hashes differ, so idle nodes keep pulling tables until the upgrade ends: at most 6 kB/s each. |
| Chunk codec | It uses no library. Under ASan and UBSan, 293,444 chunks made the round trip, and as many damaged encodings caused no invalid access. The digest covers the decoded bytes. |
| OpenSSL ALPN | `SSL_CTX_set_alpn_protos` returns 0 on success. The result of `SSL_select_next_proto` is used only after `OPENSSL_NPN_NEGOTIATED`, and points to static storage. A 0.1.0 peer selects nothing and gets plain content. |
| ftruncate(2), spare files | A file has its final size before its content, so a power loss can leave zeros instead of a short file. Both fail the digest. Writes use write(2), so a hole on a full disk gives ENOSPC, not SIGBUS. Without `O_EXCL`, a path needs one writer: names come from a counter, and workers die with their node. |
| Member file | The order is write, fsync, rename, fsync of the directory, on one thread. Clusters of 4 and 40 nodes started and completed a run after the first seed's disk was wiped, and after all were. |
| Worker directories | mkdir(2) with mode 0700 and a random name. Removal checks the owner with lstat(2), and `remove_all` follows no link. Asio destroys pending handlers without calling them, so none posts to the destroyed transfer loop. |
| Pushed chain solves | Only coarse solves are pushed, and the proof assumes nothing about them. A refusal or a timeout returns the task to its node. |
| Input cache | A batch of 10 jobs that differ in one region limit, file, variable or time index gave the bits of 0.1.0. A NaN would break the order of the keys; the TOML reader refuses it first. |

SQLite and the NetCDF reader and writer are unchanged.

## Left as it is

- The systemd unit makes `/etc/parareal` writable on every node, for the first seed's member file. A
  model could already read the credentials there, and can now change them and the configuration.
- The member file's fsyncs and the removal of a worker's directory run on the thread of the blob
  transfers, and delay them.
- statvfs(3) does not see a user quota, so under one the node learns of the limit only from failed
  writes.
- A model without a step duration gets a time axis with `axis = "T"` and `units = "1"`, although CF
  expects a unit of time there.
- The client handles SIGINT and SIGTERM. After SIGHUP or SIGKILL its temporary output stays behind.
- `cluster drain` still waits for three empty listings. `is_list_exhaustive` cannot replace them: it
  is true only where every node is a neighbour, and it does not cover a submission that has chosen its
  nodes and is still copying its inputs.
