# A test expected a delegated sample in a cluster that had just formed

`test_sample_is_repeated_on_another_node` sometimes saw the sample repeated in a new process on the same node, which is allowed. The first guess, that the peer's
only slot was busy, was wrong or incomplete: with four slots it still failed in 11 of 50 repetitions on a saturated host.

Its heartbeat interval is 4 s, and the failed run had ended 0.3 s after the second node joined. The test now first completes a run through each node, whose rumors
should update both views. It passed 50 of 50 repetitions beside those 50. Its assertion is unchanged.
