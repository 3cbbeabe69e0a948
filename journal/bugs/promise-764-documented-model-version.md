# The documents named an earlier model version

**Found by** an independent test of the fix of [wrong-180](wrong-180-library-versions.md), run by a model. It was never released.

**Symptom and cause.** The changelog and the manual still gave new command runs `command-2`, and said that a copy keeps the compression of strings.

**Fix.** Both are corrected. No test covers these sentences.
