# A damaged NetCDF-4 file crashes or hangs the client

**Found by** an independent test of the clients, run by a model.

**Symptom.** Of 110 flipped bits at the start of a restart file's global heap, 7 gave SIGSEGV and 7 an endless loop that SIGTERM did not end. A damaged result did the same as the destination of `--output`.

**Cause.** That heap has no checksum, and HDF5 1.10 trusts its sizes. The client parsed the file before it compared its own checksum.

**Fix.** HDF5 removes parareal's checksum when it closes a file that was open for writing, so one that is present and invalid shows damage. Such a restart file is refused, and such a destination is not parsed.
A given name is replaced, as any result is, and a derived name is refused.

**Cost.** One more read of a restart file.

**Open.** Inputs, and files without a checksum, as from 0.5.0 or `nccopy`, still reach the library. A fix needs each file to be opened first in a child process with a timeout, which no slow
file system may reach. That was not attempted. Hashing the inputs that are results would read whole files for one record.

**Tests.** `test_damaged_restart_file_is_refused_without_parsing` and `test_damaged_result_is_replaced_only_under_a_given_name` in `tests/cli/test_destinations.py`.
`test_damaged_input_is_refused` shows the open form.
