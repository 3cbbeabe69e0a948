# A test's outage overlapped the restart of its set-up

`test_removal_with_uneven_domains_keeps_runs_available` failed once in a full CI run, and in none of 240 repetitions: a submission was not acknowledged in 60 s.

Its set-up restarts all nodes to assign the failure domains a, a, a, b and c, and the test then kills the node of c. The logs of the failure show that two nodes
never caught up after that restart. The kill came within a second of it. A restarted node cannot catch up while that domain is down, which is hang-15, and has
expected-failure tests of its own. This test is about removals, and never reached its removal.

`assign_failure_domains` now returns once every node has caught up. No fault, limit or assertion of its callers changed. hang-15 stays open.

## The race, forced (test-103)

All five nodes were killed, and only those of a and b restarted. None of the four caught up. The submission and a stored run got 503, with an error that names the absent node.
After its return, the same request ID was accepted and both runs were complete. So the product is at fault, through hang-15, and nothing is lost.
`test_restart_without_a_small_domain_keeps_submissions_available` is the expected failure.
