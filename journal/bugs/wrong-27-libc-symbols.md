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

**Second attempt.** A small library with `-z initfirst` loaded the plug-in as its dependency, and rebound it before the initializers. An independent
test, run by a model, found that a library opened later still used libc's variable, that gdb hung, and that text relocations, a read-only dynamic section
and `long timezone;` broke. It also suggested the hook below.

**Fix.** The programs export `__gmon_start__`, which each library's `_init` calls after the relocation and before its initializers. There the references of
all new libraries are redirected to the definitions among their own dependencies: variables, and weak, inline, indirect and thread-local symbols too.
These stay shared: the allocator, libc's variables that C code declares without `extern`, the C++ runtime, and symbols of preloaded libraries.
Runs of earlier releases keep the old binding.

**Cost.** A table of the libraries' symbols at each `dlopen`. A new job of such a plug-in has other bits than in 8fb0f03.
A conflicting thread-local variable with `-ftls-model=initial-exec` or `-mtls-dialect=gnu2` is refused by name, since only glibc can allocate it.

**Further forms.**

| Form | Now |
|---|---|
| With `-fno-plt` and without `-lm`, a call of `j0` has the same relocation as a use of the plug-in's variable `j0`. It crashed, unlike in 8fb0f03. | A library whose code calls or jumps through the symbol's slot keeps the function. |
| `int daylight;` and an 8-byte `timezone` without a value equal a declaration without `extern`, and were libc's. | They are libc's only if their library calls `tzset`. If it calls only `localtime`, `localtime_r` or `mktime`, the intent is ambiguous, and it is refused by name. |
| A library linked with `-nostartfiles` has no `_init`. | It is bound after the plug-in's `dlopen`. If it has initializers, which have run by then, a conflict is refused by name. |
| The linker resolves a library's `extern double time` to libc's function, so it read code. | Refused by name, since a function pointer looks the same. |
| A library's function `gamma` stayed libm's if the plug-in had a variable of that name, and its variable became the plug-in's function. | Each library keeps its own. |

An independent test of the binding, run by a model, found five more:

| Form | Now |
|---|---|
| `dlerror` reported the binder's failed lookup after a successful `dlopen`, unlike in 8fb0f03. | The binder clears it. |
| After `dlclose`, a reopened library counted as bound if it got its earlier address, so its dependency used libc's variable. | The first hook of a `dlopen` resets all of its libraries. |
| `-Wl,-init` replaces `_init`, so nothing was bound. | As with `-nostartfiles`. Neither is refused if a dependency's hook came first. |
| A library that was linked with `-lm` called libm's `gamma` instead of the plug-in's. | Refused by name, as for the Bessel functions, unless the library is under `/usr/lib` or `/lib`. |
| `double signgam` was libc's `int`. | Only a variable of libc's size is shared. |

**Refusals that were regressions.** A further independent test, run by a model, found that these refusals included plug-ins that 8fb0f03 solved
correctly, and that their stored runs stalled after an upgrade. The worker that identifies a model exited with the refusal, so no node advertised it.
That worker and the one that compares files now leave such a reference unchanged. The client's check before it regenerates states
had the same mistake, and now uses the run's binding. Only a new job is refused.

| Refusal | Now |
|---|---|
| `int daylight;` with `localtime`, `localtime_r` or `mktime` | It is libc's, as with `tzset` and in 8fb0f03. |
| A function such as `yn` that a library imports from libm, as a libgfortran under `/opt` does | Removed for the Bessel functions: the library calls libm's, as in 8fb0f03. Exempting libraries by name would miss others. It stays for the obsolete `gamma`, unless its definition was linked with `-Bsymbolic`, and now also in a model directory under `/usr/lib`, where a packaged model computed wrong values. |
| Any conflict with `-nostartfiles` or `-init` and initializers | Refused only for a variable with the name of a function, which was never correct. Another variable stays libc's, and a function is bound after the initializers. |
| `extern double time`, which looks like a pointer to the function | See below. |

**Failed attempt: a SIGSEGV handler.** A pointer to the function `j0` has the same symbol and relocation as `extern double j0`. The reference was bound to the
plug-in's variable, and a handler continued a call that faulted there at the function. An independent test of it, run by a model, found two regressions:

- With gold or `-z noseparate-code`, a `const double y0` is in an executable segment, so its bytes ran as code. 8 of 12 values died of SIGILL or SIGSEGV.
- The call crashed in a thread that blocks all signals, and after gfortran installed its backtrace handler.

The handler is removed. Such a reference now has these rules:

| Reference | Now |
|---|---|
| The linker resolved it to the function, and it is in a system library or in a static initializer, such as a table of Bessel functions | It stays the function, as in 8fb0f03. |
| The linker left it unresolved, and the function is obsolete, as `step` is, or is not glibc's | It is bound to the variable. |
| Any other | A new job is refused by name. This includes `integrate(j0)` with a variable `j0` under `-Bsymbolic`, which 8fb0f03 solved. `-lm` is no remedy there, since it resolves `extern double j0` to the function too. |

**Open.**

- `int daylight;` or an 8-byte `timezone` without a value stays libc's in a library that calls `tzset`, `localtime`, `localtime_r` or `mktime`. That is how C code without `extern` reads them, which works in 8fb0f03.
- The client, unlike a worker, ignores a replaced `operator new`, because it has loaded libstdc++ before. Rebinding the plug-in's `new` and `delete`
  was tried: with an allocator that adds a header, a `std::string` aborted with "free(): invalid pointer", since libstdc++ allocates what
  inline code frees. Rebinding libstdc++ too would do the same to the client's own strings. A refusal would stop `submit` for a plug-in that nodes run correctly.
- A static `double* parameter = &y0;` points to libm's function if its library was linked with `-lm`, was not linked to the variable, and has no other reference to it.
  A refusal would include every table of functions.
- The initializers of a library with `-nostartfiles` or `-init` call libc's function of the same name, and the library keeps libc's variables.
- A library that calls a function of libc or libm, and was not linked with the plug-in's definition of that name, calls libc's. A refusal would
  include every plug-in that has its own `error` or `erf` and links a library that needs libc's.
- A library linked with `-nostartfiles` or `-init` that the model opens itself is rebound only when another library is initialized.

**Tests.** `tests/models/test_plugin_symbols.py`, `test_run_continues_with_plugin_that_new_jobs_cannot_use`, and `tests/known_issues/test_plugin_initializers.py` for each open form.

**Ended** by bundles, [the host process and declared failures](../model-host.md), which replace the fixes and tests above.

**A declared library.** The first check of bundles covered only the model layer. A library that `paths` declared by its absolute path, and that the model opened
with `dlopen`, still read libc's `step` and gave 9.3e-268 instead of 7. Such libraries are now checked too. Those of installed Python packages are not: their
authors, not the analyst, would have to rename the symbol.

**Packaged libraries.** Applying the check to them was tried on the 1,155 libraries and Python extensions of a Debian 12 host. It would refuse ten, all of which replace libc's names on purpose, among them
libtirpc, libbsd and libattr. No symbol table tells such a library from one whose `gamma` is its own. One case is never intended, and none of those libraries has it: a variable with the name of one
of libc's functions, as in the 9.3e-268 above. That is now refused in the packaged dependencies of a model's libraries; see `BundleBuilderTest.RefusesPackagedVariableThatIsAFunctionOfLibc`.

**What remains.** Functions, and variables of the same kind, in packaged libraries. A library that Python opens is bound exactly as in a plain interpreter, and the attempts above show what rebinding it breaks.

**Failed attempt: `RTLD_DEEPBIND`.** The host has none of the objections of [promise-9](promise-9-libc-symbols.md), so it was tried again, in a small program that loads a plug-in as the host does.
A linked library's own `gamma` then gave 7 instead of 0.693. But a plug-in that links an allocator, which runs today on libc's, aborted in `free(strdup("x"))`: libc allocates with its own `malloc`, and the plug-in
frees with the other. It would also change the bits of stored runs whose libraries replace `exp` or `sin` on purpose.

**Why no check can end it.** A library that replaces `gamma` on purpose and one that means another function have the same symbol table, and differ only in what their code computes.
For a library that Python opens, the expected failure gives the same 0 in a plain interpreter, so any other value would break the rule that a bundle runs what the user's own interpreter would.
