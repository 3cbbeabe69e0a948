# A start snapshot with a constant coordinate is refused

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-782's fix, which stays because that was a wrong answer of MITgcm.

**Symptom.** Each launch writes one record, named after its start, with `T = 1800`. The split check refuses it, although 0.5.0 completed with the right values.

**Cause.** In one comparison, those files equal the ones of a model that repeats its record of that time wrongly.

**Fix.** If the outcome of a comparison depends on whether the coordinate is a time, `compare_chain_outputs` launches steps that end before the first compared launch can have computed a record.
The coordinate is a constant if that launch writes it too.

**What failed.** A rule without any look at the value, by a launch after the compared steps, passed a wrong record (wrong-1112) and refused valid models (hang-1113).

**Cost.** One more launch for each restart of such a model, which `work_ratio` does not count, so that stored runs keep their certificates.

**Still open** if the cold start writes no snapshot, or the model cannot stop inside its first slice. Then only a later launch, or a short one from a restart, has that value.
The model of wrong-1112 writes it in those too, so they are no evidence. The refusal names `launch_dependent_variables`.

**Test.** `tests/models/test_record_coordinates.py`, and the expected failure in `tests/known_issues/test_ambiguous_restarts.py`.
