# A run failed with input_lost while a copy existed

**Found by** an independent test that followed leads from the code, run by a model.

**Symptom.** One holder was full, one had a damaged input, and the third rebooted for 20 s. The run failed with `input_lost`.

**Cause.** Each repeated request counted as a refusal when the attempt ended, with the liveness of the time of the request.
A holder that had never answered counted as lacking the input.

**Fix.** An input is lost only if it was refused for 30 s during which all surviving holders were alive, and each of them
has denied that very input within the last 5 s. After a first refusal, a holder also asks other members, since a
former holder may have the last copy.

**Cost.** While a holder is dead and not removed, a run without its input waits instead of failing.

**Tests.** `RecordMaintenanceTest.InputIsLostOnlyOnceEveryHolderHasDeniedIt` and `InputIsFetchedFromAFormerHolder`.
