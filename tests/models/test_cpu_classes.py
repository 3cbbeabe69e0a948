"""A run of a bundled model is solved on one CPU class, unless its bundle declares otherwise."""

import pytest
from support.class_dependent_bounds import start_mixed_cluster
from support.flux_model import fetch_values
from support.harness import Client, format_toml, wait_until, write_job
from support.model_builders import C_NODE_HEADER, SLAB_JOB, compile_slab_plugin

NODE_CLASSES = ["old", "new", "new", "new", "other"]
SOLVE_MESSAGE = "the slab is solved here"


@pytest.fixture
def cluster(start_cluster, model_directory, model_environment):
    # Any node may time the first slice for a forecast, which discards the result.
    compile_slab_plugin(
        model_directory,
        f'*state += step_count; if (first_step_index > 0) fputs("{SOLVE_MESSAGE}\\n", stderr);',
    )
    cluster = start_cluster(len(NODE_CLASSES), environment=model_environment)
    cluster.stop_nodes()
    for index, cpu_class in enumerate(NODE_CLASSES):
        cluster.configure_node(index, cpu_class=cpu_class)
    cluster.start_nodes()
    cluster.wait_until_connected()
    return cluster


@pytest.fixture
def job_keys():
    return SLAB_JOB | {"steps": 20, "slices": 20}


def count_solves(cluster):
    """Returns the number of solves that the nodes of each class have logged."""
    counts = dict.fromkeys(NODE_CLASSES, 0)
    for index, cpu_class in enumerate(NODE_CLASSES):
        counts[cpu_class] += cluster.read_log(index).count(SOLVE_MESSAGE)
    return counts


def test_run_stays_on_the_most_common_class(cluster, make_job, tmp_path):
    nodes = cluster.read_json("cluster", "status")["nodes"]
    assert [node["cpu_class"] for node in nodes] == NODE_CLASSES
    run_id = cluster.make_client(0).complete_run(make_job())
    status = cluster.get_status(run_id)
    assert status["cpu_class"] == "new"
    assert [name for name, count in count_solves(cluster).items() if count > 0] == ["new"]
    cluster.run("verify", run_id)
    cluster.run("fetch", run_id, "--output", tmp_path / "result.nc")

    def get_problem_digest(cpu_class):
        run_id = cluster.complete_run(make_job(cpu_class=cpu_class))
        return cluster.get_status(run_id)["problem_sha256"]

    assert get_problem_digest("new") == status["problem_sha256"] != get_problem_digest("old")


def test_independent_model_runs_on_any_class(cluster, make_job, model_directory):
    (model_directory / "slab.bundle.toml").write_text("cpu_independent = true\n")
    run_id = cluster.complete_run(make_job(cost={"step_cost_us": 200000, "mode": "sleep"}))
    assert "cpu_class" not in cluster.get_status(run_id)
    assert sum(count > 0 for count in count_solves(cluster).values()) > 1


def test_run_waits_for_its_class(cluster, make_job):
    job = make_job(cpu_class="other", cost={"step_cost_us": 200000, "mode": "sleep"})
    run_id = cluster.submit(job)
    cluster.kill_node(4)
    earlier_counts = count_solves(cluster)
    cluster.configure_node(4, cpu_class="new")
    cluster.start_nodes()
    wait_until(lambda: "cpu_class=other" in cluster.get_status(run_id).get("stall_cause", ""))
    assert "cpu_class=other" in cluster.run("status", run_id).stdout

    cluster.kill_node(0)
    cluster.configure_node(0, cpu_class="other")
    cluster.start_nodes()
    cluster.run("wait", run_id)
    # Only node 0, whose class was "old", has solved since.
    assert count_solves(cluster) | {"old": 0} == earlier_counts


def test_request_id_keeps_its_class(cluster, make_job):
    def submit_job(exit_code=0, **keys):
        job = make_job(name="slab", **keys)
        return cluster.read_json_lines("submit", job, "--request-id", "a", exit_code=exit_code)

    (first,) = submit_job(cpu_class="old")
    (second,) = submit_job()
    assert (second["run_id"], second["cpu_class"]) == (first["run_id"], "old")
    assert submit_job(cpu_class="new", exit_code=2) == []


def test_unknown_class_is_refused(cluster, make_job, model_environment, tmp_path):
    job = make_job(cpu_class="missing")
    assert "expected one of new, old, other" in cluster.run("submit", job, exit_code=2).stderr
    client = Client(environment=model_environment)
    assert "cpu_class" in client.run("serial", job, "--raw", tmp_path / "raw", exit_code=2).stderr


def test_only_node_of_a_class_repeats_the_sample_itself(cluster, model_directory, tmp_path):
    compile_slab_plugin(
        model_directory,
        "*state += offset;",
        create_body="getentropy(&offset, sizeof(offset));",
        header="static unsigned offset;",
    )
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **SLAB_JOB, cpu_class="old"))
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert "gave other bits in a new process" in status["error"]["message"]


@pytest.mark.parametrize("source", ["queued", "complete", "restart_file"])
def test_continuation_inherits_the_class(cluster, make_job, tmp_path, source):
    cost = {"step_cost_us": 100000 if source == "queued" else 0, "mode": "sleep"}
    first_id = cluster.submit(make_job(cpu_class="old", cost=cost))
    continue_from = {"run": first_id}
    if source != "queued":
        cluster.run("wait", first_id)
    if source == "restart_file":
        cluster.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
        continue_from = {"path": "restart.nc"}
    job_path = tmp_path / "next.toml"
    job_path.write_text(format_toml({"steps": 4, "slices": 2, "continue_from": continue_from}))
    assert cluster.get_status(cluster.complete_run(job_path))["cpu_class"] == "old"


def test_client_solves_a_run_only_on_its_class(cluster, make_job, model_environment, tmp_path):
    run_id = cluster.complete_run(make_job(slices=2))
    declared_client = Client(cluster.config_path, model_environment | {"PARAREAL_CPU_CLASS": "new"})
    for command, *options in (
        ["verify", "--serial"],
        ["verify", "--recompute"],
        ["fetch", "--step", 13, "--raw", tmp_path / "raw"],
    ):
        assert "cpu_class=new" in cluster.run(command, run_id, *options, exit_code=2).stderr
        declared_client.run(command, run_id, *options)


def test_perturbation_starts_from_the_state_of_the_stated_class(
    cluster, make_job, model_directory, tmp_path
):
    old_pid = cluster.nodes[0]["pid"]
    function = f"""static int32_t write_node_state(void* instance, double* state) {{
      state[0] = state[1] = 100 * (get_node_id() == {old_pid});
      return 0;
    }}"""
    members = ".write_initial_state = write_node_state"
    compile_slab_plugin(model_directory, header=C_NODE_HEADER + function, members=members)
    job_path = make_job(cpu_class="new", ensemble={"perturbation": {"count": 1, "amplitude": 0.25}})
    run_id = cluster.make_client(0).submit(job_path)
    assert round(fetch_values(cluster, run_id, tmp_path)[-1]) == 20


def test_problem_digest_does_not_depend_on_the_client_s_node(start_cluster, make_job, tmp_path):
    cluster = start_mixed_cluster(start_cluster, tmp_path)
    for keys in ({"cpu_class": "class-0"}, {"cpu_class": "class-1"}, {}):
        job_path = make_job(model={"source": "slab.so"}, **keys)
        statuses = [cluster.make_client(index).read_json("submit", job_path) for index in range(2)]
        assert statuses[0]["problem_sha256"] == statuses[1]["problem_sha256"], keys


def test_plan_of_several_classes_has_the_digests_of_the_submissions(
    start_cluster, make_job, tmp_path
):
    cluster = start_mixed_cluster(start_cluster, tmp_path)
    paths = [make_job(model={"source": "slab.so"}, cpu_class=f"class-{index}") for index in (0, 1)]
    digests = [cluster.read_json("submit", path)["problem_sha256"] for path in paths]
    assert [job["problem_sha256"] for job in cluster.read_json("plan", *paths)["jobs"]] == digests
