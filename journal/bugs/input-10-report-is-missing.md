# `inputs --json` prints no report if an assumed key leads to an error

**Found by** an independent test that followed every line of advice for 110 files from cdo, NCO and xarray, run by a model.

**Symptom.** For `cdo monsum` of hourly energies, the reader assumed its first choice, a period of one day. The flux then exceeded 5,000 W/m², so it offered that value as
`missing_value`, assumed that too, and failed on an empty record. Standard error listed both keys, and standard output was empty.

**Open.** The refusal now also names `period_s = "interval"` and the `convention` that this needs. The report is still missing.

**Test.** The expected failure is in `tests/known_issues/test_input_refusals.py`.

## Fix

The reader returns its missing keys together with the error that remains, and the one place that refuses a job formats both. `inputs` prints the keys in
either case. The test is now `test_json_lists_a_missing_key_whose_first_choice_fails` in `tests/netcdf/test_input_report.py`.
