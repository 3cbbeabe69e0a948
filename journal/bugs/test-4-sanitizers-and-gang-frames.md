# test-4: code that ran without sanitizers

**Found by** a review of the scripts, made by a model.

**Fix.** `scripts/sanitize` now runs `gang_test` under all sanitizers, and the single-threaded `gang_core_test` and `protocol_test`
under AddressSanitizer and UndefinedBehaviorSanitizer. They take about 30 s, plus the compilation of 30 files. `gang_fuzzer` reads a
stream whole and in fragments, and sends each frame again with compression. It does not run a member or a coordinator. Neither the tests nor
769,000 inputs found anything.

**The programs.** About 1,050 end-to-end tests also ran once against a sanitized `parareal` and `parareald`. They showed:

- the use-after-free in `run_chain.cpp` that Valgrind had just found;
- the curl handle that a forked child abandons on purpose. It now stays reachable, after a second fork too;
- a race in `restart_first_nodes` of `tests/cli/test_failover.py`. The client exits after 1 s if no node listens, which failed 4 of 25 runs.
  The helper now waits for one node's API, and 25 of 25 pass.

**Queued continuations.** The simulator omitted them. A quarter of its runs now get one, and `SimulatedStarter` sends the requests of the daemon's
`ContinuationStarter`. Of the first 120 seeds, 59 queue a run and 40 start one. They found no bug in 1,500 seeds. Validation, refusals and
inherited error bounds are left to the end-to-end tests.

Seed 7101609 then failed for an error of the check. A queued run started after the last read of a client, and the check of the disks
required two copies of its provisional initial state, which nothing reads after the start. It now requires those of the started run's inputs.
