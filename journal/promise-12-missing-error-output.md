# promise-12: a run's error lacked the model's output

**Found by.** Independent tests of workers and of the clients, each run by a model.

**Symptom.** 3 of 42 errors had no output. A line without a final newline was always missing.

**Cause.** The response to `create_model` discarded the output so far, which could include that of the next request.
Standard output was line-buffered.

**Fix.** A successful response keeps the output while another request is pending, and a worker's standard output is
unbuffered. The row's other bug, an error that names too early a slice, is open.

**Cost.** None.

**Test.** `test_run_error_has_the_output_of_the_model`.
