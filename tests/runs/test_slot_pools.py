"""Runs that can use only some of the cluster's slots leave the others to other runs."""

import pytest
from support.harness import poll_until, wait_until
from support.model_builders import C_NODE_HEADER, SLAB_JOB, compile_slab_plugin
from support.scenarios import assert_promise, get_member, submit_to_node

# Far below the duration of the runs that would otherwise reserve the slots.
ALLOCATION_TIMEOUT_S = 10
SPLIT_JOB = {
    "steps": 5000,
    "slices": 500,
    "tolerance": 0,
    "model": {"grid": [48, 48, 4]},
    "cost": {"mode": "sleep", "step_cost_us": 100000},
}


@pytest.mark.parametrize(
    "urgent_keys",
    [{"slots_per_solve": 4}, {"scheme": {"method": "windowed", "window": 2}}],
    ids=["wide", "window"],
)
def test_urgent_run_leaves_unusable_slots_to_other_runs(start_cluster, urgent_keys):
    cluster = start_cluster(5, "--solve-slots", 2)
    cluster.kill_node(0)
    cluster.configure_node(0, solve_slots=urgent_keys.get("slots_per_solve", 2))
    cluster.start_nodes()
    cost = {"mode": "sleep", "step_cost_us": 2500}
    urgent_job = {
        "steps": 256000,
        "slices": 256,
        "priority": "urgent",
        "model": {"name": "cooling"},
        "cost": cost,
    }
    cluster.wait_for_slices(submit_to_node(cluster, 0, urgent_job | urgent_keys, "urgent"), 1)
    job = {"steps": 1600, "slices": 8, "tolerance": 0, "model": {"grid": [32, 24, 6]}, "cost": cost}
    run_id = submit_to_node(cluster, 0, job)
    has_progress = poll_until(
        lambda: cluster.get_status(run_id).get("accepted_count"), ALLOCATION_TIMEOUT_S
    )
    assert_promise(has_progress, "the run of normal priority has no slice")


def test_fault_of_one_model_does_not_shrink_gangs_of_another(
    start_cluster, model_directory, model_environment
):
    compile_slab_plugin(
        model_directory,
        "if (is_faulty) _exit(1); usleep(10000 * step_count);",
        'is_faulty = has_node_variable("IS_FAULTY");',
        f"static int is_faulty;{C_NODE_HEADER}",
    )
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, solve_slots=8)
    cluster.start_node(2, {"IS_FAULTY": 1})
    cluster.wait_until_connected()
    submit_to_node(cluster, 0, SLAB_JOB | {"steps": 20000, "slices": 200, "priority": "low"})
    wait_until(lambda: get_member(cluster, 2).get("model_faults"))
    run_id = submit_to_node(cluster, 0, SPLIT_JOB | {"priority": "urgent"}, "urgent")

    def get_gang_size():
        return cluster.get_status(run_id).get("gang_size", 0)

    wait_until(get_gang_size)
    assert_promise(
        poll_until(lambda: get_gang_size() > 2, ALLOCATION_TIMEOUT_S),
        f"gang_size={get_gang_size()} on 10 slots",
    )


def exclude_from_plugins(cluster, *node_indexes):
    """Gives these nodes the other isolation, so that they run no plug-in that node 0 validates."""
    isolation = "namespace" if "isolation" in cluster.read_node_config(0) else "none"
    for index in node_indexes:
        cluster.kill_node(index)
        cluster.configure_node(index, isolation=isolation)
    cluster.start_nodes()


def test_gang_moves_to_the_nodes_that_lack_the_model_of_an_urgent_gang(start_cluster):
    cluster = start_cluster(4)
    exclude_from_plugins(cluster, 2, 3)
    job = SPLIT_JOB | {"cost": {"mode": "sleep", "step_cost_us": 1e6}}
    normal_run_id = submit_to_node(cluster, 0, job)

    def get_gang_size(run_id):
        return cluster.get_status(run_id).get("gang_size", 0)

    wait_until(lambda: get_gang_size(normal_run_id) == 4)
    urgent_job = job | {"priority": "urgent", "model": {"name": "lorenz96"}}
    urgent_run_id = submit_to_node(cluster, 0, urgent_job, "urgent")
    wait_until(lambda: get_gang_size(urgent_run_id) == get_gang_size(normal_run_id) == 2)


def wait_for_gang_size(cluster, run_id, size):
    wait_until(lambda: cluster.get_status(run_id).get("gang_size") == size, ALLOCATION_TIMEOUT_S)


def test_urgent_gang_preempts_its_pool_while_other_slots_are_idle(start_cluster):
    cluster = start_cluster(5, "--solve-slots", 2)
    exclude_from_plugins(cluster, 2, 3, 4)
    # One part of the low gang lasts 400 s.
    job = SPLIT_JOB | {
        "slices": 100,
        "priority": "low",
        "model": {"name": "lorenz96"},
        "cost": {"mode": "sleep", "step_cost_us": 1e8},
    }
    wait_for_gang_size(cluster, submit_to_node(cluster, 0, job), 4)
    other_job = SPLIT_JOB | {"priority": "low", "max_gang_size": 1}
    cluster.wait_for_slices(submit_to_node(cluster, 2, other_job, "other"), 5)
    urgent_run_id = submit_to_node(cluster, 0, job | {"priority": "urgent"}, "urgent")
    wait_for_gang_size(cluster, urgent_run_id, 4)
