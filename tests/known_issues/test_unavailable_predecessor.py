"""A complete continuation of an active run needs that run's record for each request."""

from runs.test_unavailable_ancestor import read_status_without_predecessor
from support.scenarios import assert_promise, known_issue


@known_issue("promise-567")
def test_complete_continuation_of_a_held_run_needs_only_its_own_record(start_cluster, tmp_path):
    process = read_status_without_predecessor(start_cluster, tmp_path, "hold")
    assert process.returncode in (0, 3), process.stderr
    assert_promise(process.returncode == 0, process.stderr)
