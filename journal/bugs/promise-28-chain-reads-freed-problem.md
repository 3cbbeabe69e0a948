# promise-28: `fetch --chain` of a plug-in read freed memory

**Found by** an independent test of the clients, run by a model. One of about 90 random chains died of SIGSEGV.

**Cause.** `describe_model` replaced the job by the one from the model's process, and so freed the problem to which its caller held a reference.

**Fix.** It leaves a job that is already complete in place.

**Test.** `test_chain_of_a_plugin_reads_no_freed_problem`.
