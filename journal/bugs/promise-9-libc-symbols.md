# promise-9: libc replaced a plug-in's function

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** Each solve of a plug-in with a function `step` died of SIGSEGV, unless it was linked with `-Bsymbolic-functions`.

**Cause.** The dynamic linker prefers the symbols of the process, and glibc exports an obsolete `step`.

**Fix.** After `dlopen`, `symbol_binding.cpp` redirects the plug-in's relocations of its own global functions, except allocators. A run that
an earlier release stored, and its continuations, keep the old binding: they may have computed with libm's function of the same name.

**Rejected.** `RTLD_DEEPBIND` also bypasses the executable's copies of `environ` and `stdout`, and preloaded allocators.

**Cost.** A new job of such a plug-in may have other bits than in 8fb0f03. [wrong-27](wrong-27-libc-symbols.md) covers variables, linked libraries and initializers.

**Test.** `tests/models/test_plugin_symbols.py`.
