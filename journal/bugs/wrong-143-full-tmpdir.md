# A full TMPDIR gave a complete run with truncated outputs or other bytes

**Found by** an independent test of command models, run by a model.

**Symptom.** gfortran ignores ENOSPC, so 9 of 12 outputs were cut at 1 MiB, and `verify` passed. A brief lack of space gave one NetCDF-4 file two layouts.

**Cause.** Nothing looked at the file system. Any failure to copy stored chunks selected the other method.

**Fix.** A launch fails as a fault of its node if the file system has almost no free blocks or inodes at a poll, every 5 ms, or at its end, or if a probe of 64 KiB then cannot be written, as under a quota.
Only a difference in a variable's chunk format selects the other method; any failed call is an error.

**Quotas.** A quota was probed only at the end, when another launch may have freed it. Each poll now reads the user's and the group's quota with `quotactl_fd`, which needs Linux 5.14.
The test replaces that call; no real quota was tried. A probe that writes at each poll was rejected: it would itself take the model's last blocks and then free them.

**Failed attempt: a tracer.** The kernel keeps no count of failed writes, so only a tracer sees one. A prototype stopped the model at `write` and six related calls, with seccomp and `ptrace`.

| Model | Outcome |
|---|---|
| That of the expected failure | Detected, once a short write counted too: its only write returns 4,096 and no error. |
| gfortran, 100,000 flushed lines | 2.3 to 2.5 s instead of 0.14 to 0.18 s, in three runs on a busy host |
| An empty program with `-fsanitize=address` | Fails: "LeakSanitizer does not work under ptrace". |

So it would slow or break valid models on every node, for a fault that needs the last 8 MiB to be filled and freed within 5 ms.

**Still open.** That short form, and a quota that only a file server knows. A model that leaves a file short on purpose gives the same files and exit code, so no check of them can tell.
A second launch does, unless it is truncated in the same way. By default, the comparison of the next restart covers each slice's saved files. An independent review, run by a model, showed that those of the last slice passed, so that slice is now launched twice,
which costs one slice (`test_output_that_is_truncated_only_in_the_saved_launch_is_refused`). A difference fails the run as the model's fault, before the slice is saved. With `check_every_restart = false`, most slices have one launch. `tests/known_issues/test_briefly_full_tmpdir.py` shows the short form.

**Cost.** 200 polls a second, of five system calls each. A node with under 8 MiB and 1% free runs no launch.

**Test.** `test_launch_on_a_full_file_system_fails`, `test_quota_that_is_freed_before_the_end_fails_the_launch`, `CanonicalFileTest.ReportsAFailedWriteInsteadOfChoosingAnotherLayout`.
