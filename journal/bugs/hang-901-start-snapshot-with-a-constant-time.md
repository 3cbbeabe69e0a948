# A start snapshot with a constant coordinate is refused

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-782's fix, which stays because that was a wrong answer of MITgcm.

**Symptom.** Each launch writes one record, named after its start, with `T = 1800`. The split check refuses it, although 0.5.0 completed with the right values.

**Cause.** In one comparison, those files equal the ones of a model that repeats its record of that time wrongly.

**Fix.** No rule looks at the value any more. If the outcome of a comparison depends on whether the coordinate is a time, `compare_chain_outputs` launches steps that neither start nor end at the restart.
Such a launch cannot write a record of the restart's time, so the coordinate is a constant if it begins with that value too. This also ends [wrong-900](wrong-900-first-record-at-time-0-or-1.md).

**Cost.** One more launch for each restart of such a model, which `work_ratio` does not count, so that stored runs keep their certificates. A run of two slices whose model can neither pass the run's end
nor stop inside a slice has no third launch. It fails, and the error names `launch_dependent_variables`.

**Test.** `tests/models/test_record_coordinates.py`. It replaces two expected failures that had one model with opposite verdicts, apart from the value.
