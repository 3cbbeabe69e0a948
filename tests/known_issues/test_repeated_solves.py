"""A saved slice that is solved again."""

from collections.abc import Callable
from pathlib import Path

from models.test_lost_command_slices import list_repair_launches
from support.harness import Cluster
from support.scenarios import assert_promise, known_issue


@known_issue("promise-72", is_race=True)
def test_repair_solves_only_the_lost_slices(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    launches = list_repair_launches(start_cluster, tmp_path)
    assert_promise(launches == {"0-2", "8-10"}, launches)
