# promise-12: a run's error lacked the model's output

**Found by.** Independent tests of workers and of the clients, each run by a model.

**Symptom.** 3 of 42 errors had no output. A line without a final newline was always missing.

**Cause.** The response to `create_model` discarded the output so far, which could include that of the next request.
Standard output was line-buffered.

**Fix.** A successful response keeps the output while another request is pending, and a worker's standard output is
unbuffered.

**Cost.** None.

**Test.** `test_run_error_has_the_output_of_the_model`.

## The error named too early a slice

**Cause.** ocean-heat caches the values that substitute for an invalid record of a split input, so it must keep that record's error.
A solve that read ahead thus failed all later solves of its instance.

**Fix.** A worker and the in-process executor replace such an instance after a failed call. A gang member keeps its instance, since a
failed split solve is repeated unsplit.

**Cost.** One creation of the model after each failed task of a job with split inputs.

**Test.** `test_invalid_forcing_record_fails_no_earlier_slice`.
