"""A run's placement limits the work that a crash repeats."""

from support.node_losses import list_steps_solved_after_crash


def test_crash_of_the_only_capable_node_solves_no_saved_slice_again(
    start_cluster, model_directory, model_environment, tmp_path
):
    first_step_indexes = list_steps_solved_after_crash(
        start_cluster, model_directory, model_environment, tmp_path, wide_node_count=2
    )
    assert "100" not in first_step_indexes, first_step_indexes
