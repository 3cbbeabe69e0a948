# wrong-27: libc replaced a plug-in's variables, and the symbols of its libraries

**Found by.** An independent test of the fix of [promise-9](promise-9-libc-symbols.md), run by a model.

**Symptom.** A global `double step`, `gamma` or `y0`, or `int daylight`, read libc's bytes. A function `gamma` of a linked library, or one that an
initializer called, was libm's. The runs completed with wrong values.

**Cause.** `symbol_binding.cpp` redirected only functions, only in `NAME.so`, and after its initializers.

**Fix.** It also redirects variables, and covers the libraries that were loaded with the plug-in, except allocators and those of the operating system.
It changes only a reference that still points to a function of libc or libm, where no initializer can have stored a value; before, it also reset a function pointer that an initializer had set.
Runs of earlier releases keep the old binding.

**Cost.** Two symbol lookups per relocation when a worker starts. A new job of such a plug-in has other bits than in 8fb0f03.

**Failed attempt.** The first fix redirected references to any symbol of the process. An independent test of it, run by a model, found two regressions:

- `double daylight = 7 * std::cos(latitude);` read 0. The initializer wrote libc's variable, and later reads went to the plug-in's.
- With `-static-libstdc++`, a string stream aborted `serial` and `model check` with "free(): invalid pointer". Part of the private
  libstdc++ was rebound after its initialization against the process's.

The mechanism was narrowed to glibc's functions, so `int daylight = 7;` again reads libc's value, as in 8fb0f03. It also omits a `NAME.so` that
defines `malloc`, whose `strdup` would not match libc's `free`.

**Open.**

- `dlopen` runs the initializers before it returns, and the worker does not see a library that the plug-in opens later. `RTLD_DEEPBIND` is rejected for the reasons in
  promise-9, and a link option in `parareal_add_model` for those in [loss-27](loss-27-relinked-models.md). A refusal would fail each correct C++ plug-in
  with such a name, since nearly all have initializers.
- A variable of libc stays shared. Legacy C code reaches libc through `char** environ;`, and an initializer may already have stored its value there.
- Symbols of the process's other libraries keep precedence: see the failed attempt.
- The same test found that weak, `inline` and thread-local definitions, and libraries under `.cache/`, are not rebound, as in 8fb0f03. Nor are
  system libraries and allocators. No fix of these forms was attempted, since wider rebinding had caused the regressions.

**Tests.** `tests/test_plugin_symbols.py`, and `tests/known_issues/test_plugin_initializers.py` for the open forms.
