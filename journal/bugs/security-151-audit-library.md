# Bundling runs a library's audit code

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** A library with a `DT_AUDIT` entry wrote a canary outside the sandbox, in `model bundle` and on a node that registers it.

**Cause.** The dynamic loader runs audit libraries even when it only lists dependencies.

**Fix.** A file with `DT_AUDIT` or `DT_DEPAUDIT` in its dynamic segment is refused before the loader sees it.

**Remaining.** The loader, `ompi_info` and the Python interpreters that `#!` lines name still run outside a sandbox, so a deliberately malformed file can run code there.

**Test.** `BundleBuilderTest.AuditLibraryIsRefusedBeforeTheLoaderRunsIt`.
