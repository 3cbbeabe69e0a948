# Python submits a NumPy duration as nanoseconds

**Found by** an independent test of the connectors, run by a model.

**Symptom.** A `timedelta64[ns]` became its integer count, and a masked value selected the key's default.

**Cause.** `tolist` returns an integer or `None` for them.

**Fix.** Both are refused, as is a `datetime64[ns]`.

**Test.** `python/tests/test_python_values.py`.
