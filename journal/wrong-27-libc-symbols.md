# wrong-27: libc replaced a plug-in's variables, and the symbols of its libraries

**Found by.** An independent test of the fix of [promise-9](promise-9-libc-symbols.md), run by a model.

**Symptom.** A global `double step`, `gamma` or `y0`, or `int daylight`, read libc's bytes. A function `gamma` of a linked library, or one that an
initializer called, was libm's. The runs completed with wrong values.

**Cause.** `symbol_binding.cpp` redirected only functions, only in `NAME.so`, and after its initializers.

**Failed attempt.** The first fix redirected references to any symbol of the process, still after the initializers. An independent test of it, run by a
model, found two regressions:

- `double daylight = 7 * std::cos(latitude);` read 0. The initializer wrote libc's variable, and later reads went to the plug-in's.
- With `-static-libstdc++`, a string stream aborted `serial` and `model check` with "free(): invalid pointer". Part of the private
  libstdc++ was rebound after its initialization against the process's.

**Fix.** The references are redirected before any initializer runs. `dlopen` has no such hook, so `hooked_library.cpp` loads the plug-in as the
dependency of a small library with `-z initfirst`, whose initializer calls back. That makes it safe to cover variables; weak, inline, indirect and
thread-local symbols; every newly loaded library; and every dependency of the executable. These stay shared: the allocator, libc's variables that C
code declares without `extern`, the C++ runtime, and symbols of preloaded libraries. Runs of earlier releases keep the old binding.

**Cost.** A table of the new libraries' symbols, and one memory file, when a plug-in loads. A new job of such a plug-in has other bits than in 8fb0f03.
A conflicting thread-local variable with `-ftls-model=initial-exec` or `-mtls-dialect=gnu2` is refused by name, since only glibc can allocate it.

**Open.**

- A library that the plug-in opens itself is not rebound. `dlopen` takes its search path and `$ORIGIN` from its caller's address, so a wrapper
  would break plug-ins that load correctly today. `RTLD_DEEPBIND` is rejected for the reasons in promise-9.
- glibc honours only the last `-z initfirst`. If a plug-in's library has that flag too, the callback runs after the initializers.

**Tests.** `tests/test_plugin_symbols.py`, and `tests/known_issues/test_plugin_initializers.py` for the open form.
