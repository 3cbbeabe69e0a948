# A merge keeps only one of two runs of a job file whose problems differ

**Found by** an independent test of the fix of [loss-1042](loss-1042-merge-drops-an-equal-job.md), run by a model.

**Symptom.** The original cluster had completed a command job under 0.5.0. The restored one got the same file and request ID under 0.6.0, and cancelled it. The merge kept 0 of 8 slices, and reported `has_other_job`.

**Cause.** 0.6.0 gives a command job another `model_version`, and so another `problem_sha256`. A continuation that one cluster received before its predecessor's end, with the state of a given slice,
and the other after it, also counts as two jobs: only the first lists that predecessor as unfinished.

**Still open.** A run has one definition, and an ID one run. The two versions save different restart files for some models, so one's slices do not certify the other's problem. Keeping the other run under a new ID was not built.
The merge changes no given directory, so deleting the kept run and repeating the merge yields the other.

**Test.** None, since it needs a command run of 0.5.0 that was stored after a backup.
