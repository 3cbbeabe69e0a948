"""The quorums that create a run or deny that it exists."""

from support.scenarios import known_issue, run_disabled_simulator_test

FAILURE_MESSAGE = "the request awaits absent nodes"


@known_issue("hang-37")
def test_four_of_seven_nodes_accept_submission():
    run_disabled_simulator_test(
        "RecordQuorumTest.DISABLED_BareMajorityOfALargeOddGroupAcceptsASubmission",
        FAILURE_MESSAGE,
    )


@known_issue("hang-37")
def test_two_of_three_nodes_deny_unknown_run():
    run_disabled_simulator_test(
        "RecordQuorumTest.DISABLED_BareMajorityDeniesAnUnknownRun",
        FAILURE_MESSAGE,
    )


@known_issue("hang-15")
def test_restart_in_uneven_domains_blocks_no_submission():
    run_disabled_simulator_test(
        "RecordQuorumTest.DISABLED_RestartInUnevenDomainsWithAbsentNodesBlocksNoSubmission",
        FAILURE_MESSAGE,
    )


@known_issue("hang-15")
def test_full_restart_with_three_absent_holders_tolerates_domain_loss():
    run_disabled_simulator_test(
        "RecordQuorumTest.DISABLED_FullRestartWithThreeAbsentHoldersToleratesADomainLoss",
        FAILURE_MESSAGE,
    )


@known_issue("hang-43")
def test_full_restart_before_a_new_disk_has_settled_blocks_no_submission():
    run_disabled_simulator_test(
        "RecordQuorumTest.DISABLED_FullRestartBeforeANewDiskHasSettledBlocksNoSubmission",
        FAILURE_MESSAGE,
    )
