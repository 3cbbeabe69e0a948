# wrong-31: a file was added to a declared directory

**Found by.** An independent test of `isolation = "none"`. A result with a bound of 0 mixed two versions of the directory.

**Cause.** Only the installed *files* of a bundle were compared. Its manifest does not tell a directory that it contains whole, such as `/opt/tables`, from one that
it only passes through, such as `/usr/lib`.

**Fix.** The bundle records its declared directories and its `exclude` patterns. Such a directory may have no other child, and its change time is part of the
signature that is checked before each result. That also catches a file that comes and goes within one solve.

| Other option | Why not |
|---|---|
| The change time of every directory | `/tmp` and `/usr/lib` would fail unrelated runs, and a file that is added between two workers would pass. |
| Recording the omitted names | Each new excluded log would make a new bundle. |

**Cost.** Creating an excluded file in a declared directory during a solve fails that solve too. Bundles without such a directory keep their digests.
