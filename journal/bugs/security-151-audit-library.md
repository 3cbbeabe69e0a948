# Bundling runs a library's audit code

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** A library with a `DT_AUDIT` entry wrote a canary outside the sandbox, in `model bundle` and on a node that registers it.

**Cause.** The dynamic loader runs audit libraries even when it only lists dependencies.

**Fix.** A file with `DT_AUDIT` or `DT_DEPAUDIT` in its dynamic segment is refused before the loader sees it.

**Test.** `BundleBuilderTest.AuditLibraryIsRefusedBeforeTheLoaderRunsIt`.

## The tools

The loader, `ompi_info` and the interpreters of `#!` lines still ran with the caller's permissions, so a model's files could select a program. `run_tool` now starts every tool but `PARAREAL_PYTHON` from a thread that
has confined itself: Landlock forbids writes, a seccomp filter forbids sockets, signals and changes of attributes, and only the capabilities to read files remain.

**Rejected.** bubblewrap. The tools must see the caller's paths and user; root would lose access to other users' directories, hosts without user namespaces could not submit, and a Python model runs its tools hundreds of times.

**Cost.** A `python3` wrapper in a `#!` line that writes outside `TMPDIR`, or needs a socket, fails. A tool can still read what the caller can, as can a declaration in `paths`. Without Landlock, writes are not restricted.

**Test.** `tests/models/test_bundling_tools.py`.
