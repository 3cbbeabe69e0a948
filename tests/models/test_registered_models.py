"""A node without allow_job_code runs only the models in some node's model_directory."""

import pytest
from support.flux_model import fetch_values, read_values, write_source_job
from support.harness import Client, wait_until, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin, declare_files


@pytest.fixture
def cluster(start_cluster):
    """Three permanent nodes, each with a model directory of its own."""
    cluster = start_cluster(3)
    cluster.stop_nodes()
    for index in range(3):
        cluster.configure_node(index, allow_job_code=False, model_directory="models")
    cluster.start_nodes()
    return cluster


def register_model(cluster, node_index, rate):
    directory = cluster.get_node_directory(node_index) / "models"
    compile_slab_plugin(directory, f"state[0] += {rate} * step_count;")

    def is_published_at(index):
        nodes = cluster.send_request(index, "GET", "/v1/cluster").body["nodes"]
        return "slab" in nodes[node_index]["models"]

    wait_until(lambda: all(map(is_published_at, range(3))))
    return directory / "slab.so"


def list_solving_nodes(cluster, run_id):
    traces = [cluster.send_request(index, "GET", "/v1/trace").body for index in range(3)]
    return [index for index, trace in enumerate(traces) if run_id in str(trace)]


def test_model_registered_on_one_running_node_runs_on_all(cluster, tmp_path):
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB)
    assert "is not installed" in cluster.run("submit", job_path, exit_code=2).stderr
    register_model(cluster, 1, rate=1)
    first_id = cluster.complete_run(job_path)
    solving_indexes = set()

    def has_every_node_solved():
        """One short run need not use every node, so that takes several runs."""
        solving_indexes.update(list_solving_nodes(cluster, cluster.complete_run(job_path)))
        return solving_indexes == {0, 1, 2}

    wait_until(has_every_node_solved)
    assert cluster.post_job(SLAB_JOB, node_index=0).status == 503
    http_id = cluster.submit_by_http(SLAB_JOB, "by-name", node_index=1)
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.25}}
    ensemble_path = write_job(tmp_path / "ensemble.toml", **SLAB_JOB, ensemble=ensemble)
    cluster.run("run", ensemble_path, "--raw", tmp_path / "members")
    assert [round(value) for value in read_values(tmp_path / "members")] == [2, 4, 6, 8] * 2

    register_model(cluster, 1, rate=10)
    assert cluster.submit_by_http(SLAB_JOB, "by-name", node_index=1) == http_id
    assert fetch_values(cluster, cluster.submit(job_path), tmp_path)[-1] == 80
    later_path = write_job(tmp_path / "later.toml", **SLAB_JOB, continue_from=first_id)
    assert fetch_values(cluster, cluster.submit(later_path), tmp_path)[-1] == 16


@pytest.mark.parametrize("solving_index", range(3))
def test_only_node_with_slots_solves_a_model_that_is_registered_on_node_1(
    cluster, tmp_path, solving_index
):
    cluster.stop_nodes()
    for index in range(3):
        cluster.configure_node(index, solve_slots=int(index == solving_index))
    cluster.start_nodes()
    register_model(cluster, 1, rate=1)
    run_id = cluster.complete_run(write_job(tmp_path / "job.toml", **SLAB_JOB))
    assert fetch_values(cluster, run_id, tmp_path) == [2, 4, 6, 8]
    assert list_solving_nodes(cluster, run_id) == [solving_index]


def test_node_with_outdated_files_does_not_decide_what_a_name_means(cluster, tmp_path):
    register_model(cluster, 0, rate=1)
    register_model(cluster, 1, rate=2)
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB)
    assert "has other files" in cluster.run("submit", job_path, exit_code=2).stderr
    register_model(cluster, 2, rate=2)
    assert cluster.post_job(SLAB_JOB, node_index=0).status == 503
    cluster.run("run", *[job_path] * 3, "--raw", tmp_path / "raw")
    assert read_values(tmp_path / "raw") == [4, 8, 12, 16] * 3


def test_uploaded_code_is_refused_unless_it_equals_a_registered_model(cluster, tmp_path):
    library_path = register_model(cluster, 0, rate=1)
    compile_slab_plugin(source := tmp_path / "model", "state[0] += 2 * step_count;")
    stderr = cluster.run("submit", write_source_job(source), exit_code=2).stderr
    assert "allow_job_code=false" in stderr

    bundle = cluster.read_json("model", "bundle", source, "--output", tmp_path / "blobs")
    for path in (tmp_path / "blobs").iterdir():
        cluster.send_request(0, "PUT", f"/v1/blobs/{path.name}", path.read_bytes())
    job = SLAB_JOB | {"model_bundle": bundle["model_bundle"]}
    run_id = cluster.submit_by_http(SLAB_JOB)
    continuation = {"predecessor_run_id": run_id, "awaits_predecessor": True, "first_step": 8}
    for response in (
        cluster.post_job(job),
        cluster.post_job(job | continuation),
        cluster.send_request(0, "POST", "/v1/plan", {"jobs": [job]}),
    ):
        assert response.status == 400
        assert "allow_job_code=false" in response.body["error"]["message"]

    client = Client(cluster.config_path, {"PARAREAL_MODEL_DIRECTORY": source})
    process = client.run("submit", write_job(tmp_path / "job.toml", **SLAB_JOB))
    assert "runs the registered model slab" in process.stderr
    (source / "slab.so").write_bytes(library_path.read_bytes())
    assert fetch_values(cluster, cluster.submit(write_source_job(source)), tmp_path)[-1] == 8


def test_uploaded_code_runs_only_on_the_nodes_that_allow_it(cluster, tmp_path):
    cluster.kill_node(2)
    cluster.configure_node(2, allow_job_code=True)
    cluster.start_nodes()
    client = cluster.make_client(0)
    wait_until(lambda: client.read_json("cluster", "status")["nodes"][2]["allow_job_code"])
    compile_slab_plugin(source := tmp_path / "model")
    run_id = client.submit(write_source_job(source))
    assert fetch_values(cluster, run_id, tmp_path) == [2, 4, 6, 8]
    assert list_solving_nodes(cluster, run_id) == [2]


def test_vote_covers_the_settings_and_the_environment(cluster, tmp_path):
    directories = [register_model(cluster, index, rate=1).parent for index in range(3)]
    (tmp_path / "table").write_text("1")
    for keys in ({"variables": {"RATE": 2}}, {"paths": [str(tmp_path / "table")]}):
        for directory in directories[1:]:
            declare_files(directory, **keys)
        assert cluster.post_job(SLAB_JOB, node_index=0).status == 503
        cluster.submit_by_http(SLAB_JOB, node_index=1)


def test_node_that_cannot_bundle_the_model_still_counts_in_the_vote(cluster):
    directories = [register_model(cluster, index, rate=1).parent for index in range(3)]
    declare_files(directories[2], paths=["missing"])
    cluster.submit_by_http(SLAB_JOB, node_index=0)
    declare_files(directories[1], paths=["missing"])
    assert cluster.post_job(SLAB_JOB, node_index=0).status == 503
