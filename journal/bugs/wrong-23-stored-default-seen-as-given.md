# wrong-23: workers took a stored default for a given key

**Found by.** An independent test of the clients, run by a model.

**Symptom.** A model read a key with a sentinel default, to learn whether the job gives it, and again with the real default. The cluster's result was 8
with `error_bound = 0`, and that of `serial` was 28.

**Cause.** `ParameterReader` stored any valid default as the key's value. Validation and `serial` read the submitted keys, and workers the completed ones.

**Fix.** Each getter returns its own default, as `model.h` says. A default is stored only if all reads of the key had that one, so the completed
keys give every getter the same result as the submitted ones.

**Rejected.** Storing the first read's default: a later sentinel read would still see a given key.

**Cost.** Such a job lacks the key, and so has a new `problem_sha256`. Stored runs keep their keys and their bits.

**Test.** `test_each_getter_returns_its_own_default`.

**Regression.** An independent test of this fix, run by a model, found that such a job of 8fb0f03 was refused under its request ID, because the stored job has the key.
Validation now reports the default that 8fb0f03 stored, as an entry `"KEY"=VALUE` of `defaulted_parameter_keys`, and `is_same_job` ignores exactly that
value in a job without a fingerprint. That release did not record whether the client gave the value, so both match.
Test: `JobIdentityTest.StoredDefaultOfKeyWithSeveralDefaultsIsIgnored`.
