# `plan` of several CPU classes gives other digests than `submit`

**Found by** an independent test of the fix of [wrong-102](wrong-102-digest-depends-on-validating-node.md), run by a model.

**Symptom.** `plan a.toml b.toml`, with two classes and a model whose bounds differ between them, gave the second job another `problem_sha256` than its submission.

**Cause.** The forecast needs all jobs in one request, which went to a node of the first job's class.

**Fix.** The client plans each job of another class once more, alone and on a node of that class, and takes its digest and scheme from that answer.

**Cost.** Such a job is validated twice.

**Test.** `test_plan_of_several_classes_has_the_digests_of_the_submissions`.
