"""The versions, bundles, sandboxes and continuations of plug-in models."""

import os
import re
import subprocess
import sys

import pytest
from support.isolation import requires_namespaces
from support.model_builders import (
    SLAB_JOB,
    compile_library,
    compile_slab_plugin,
    write_slab_python_model,
)
from support.scenarios import FINAL_STATES, assert_promise, known_issue


@pytest.fixture(autouse=True)
def select_model_interpreter(monkeypatch):
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)


@known_issue("wrong-260", is_race=True)
def test_outdated_node_does_not_outvote_two_that_cannot_bundle(start_cluster, make_job, tmp_path):
    compile_slab_plugin(tmp_path / "outdated")
    library_path = tmp_path / "libphysics.so"
    compile_library(library_path, "double get_increment(void) { return 2; }")
    compile_slab_plugin(
        tmp_path / "updated",
        "state[0] += get_increment() * step_count;",
        header="double get_increment(void);",
        options=[f"-L{tmp_path}", "-lphysics"],
    )
    library_path.unlink()
    cluster = start_cluster(3)
    cluster.stop_nodes()
    for index, name in enumerate(["outdated", "updated", "updated"]):
        cluster.configure_node(index, allow_job_code=False, model_directory=str(tmp_path / name))
    cluster.start_nodes()
    arguments = ["submit", make_job(**SLAB_JOB), "--retry-timeout", 5]
    process = cluster.make_client(0).run(*arguments, exit_code=None)
    assert_promise(process.returncode != 0, "the model of one node of three was accepted")


@known_issue("wrong-262")
def test_request_id_of_a_queued_continuation_refuses_another_job(cluster, make_job, tmp_path):
    """The default of `offset` is 0 for the placeholder state, and 8 for the continued one."""
    init_body = (
        'start = config.get_input("initial_state"); '
        "default = 0 if start is None else float(start[0]); "
        'config.get_boolean("ramp", False) and config.get_number("offset", default, 0, 1e9)'
    )
    write_slab_python_model(tmp_path, init_body=init_body)
    keys = SLAB_JOB | {"model": {"source": "slab.model.py"}}
    first_id = cluster.submit(make_job(**keys, cost={"mode": "sleep", "step_cost_us": 1e7}))

    def submit_continuation(exit_code, **model):
        keys = SLAB_JOB | {"name": "ramp", "model": {"ramp": True} | model}
        job_path = make_job(**keys, continue_from=first_id)
        return cluster.run("submit", job_path, "--request-id", "ramp", exit_code=exit_code)

    try:
        submit_continuation(0)
        process = submit_continuation(None, offset=0)
    finally:
        cluster.run("cancel", first_id)
    assert_promise(process.returncode == 2, process.stdout)


@known_issue("promise-263")
def test_bundle_omits_an_unrelated_script_on_the_module_path(client, tmp_path):
    write_slab_python_model(tmp_path / "model")
    options = ["--without-pip", "--system-site-packages"]
    subprocess.run([sys.executable, "-m", "venv", *options, tmp_path / "venv"], check=True)
    (site_directory,) = tmp_path.glob("venv/lib/python3*/site-packages")
    (site_directory / "project.pth").write_text(f"{tmp_path}/model\n")
    client.environment = {"PARAREAL_PYTHON": tmp_path / "venv/bin/python"}

    def bundle_with_script(text):
        (tmp_path / "model/plot.py").write_text(text)
        options = ["--output", tmp_path / "blobs"]
        return client.read_json("model", "bundle", tmp_path / "model/slab.model.py", *options)

    digests = [re.findall(r"\b[0-9a-f]{64}\b", str(bundle_with_script(t))) for t in ("1", "2")]
    assert digests[0]
    assert_promise(digests[0] == digests[1], digests)


@known_issue("promise-264")
def test_continuation_with_an_infinite_growth_bound_completes(cluster, make_job, tmp_path):
    members = """
    coarse_relative_cost = 0.05
    value_range = (0, 1e6)

    def advance_coarse(self, state, first_step_index, step_count):
        return {"heat": state["heat"] + step_count + 1e-6}, step_count / 20

    def get_error_bounds(self, first_step_index, step_count):
        return (1, 1e-12) if first_step_index + step_count <= 800 else (np.inf, np.inf)
"""
    write_slab_python_model(tmp_path, members=members)
    first_id = cluster.complete_run(make_job(steps=800, model={"source": "slab.model.py"}))
    assert cluster.get_status(first_id)["error_bound"] > 0
    run_id = cluster.submit(make_job(steps=100, slices=1, model={}, continue_from=first_id))
    status = cluster.wait_for_state(run_id, *FINAL_STATES)
    assert_promise(status["state"] == "complete", status.get("error"))


@known_issue("promise-265")
@requires_namespaces
@pytest.mark.skipif(os.geteuid() != 0, reason="the bug concerns only the sandbox of root")
def test_sandboxed_model_can_write_its_own_process_files(client, make_job, tmp_path):
    body = 'if (!fopen("/proc/self/comm", "w")) { perror("comm"); return 1; }'
    compile_slab_plugin(tmp_path, body)
    job_path = make_job(**SLAB_JOB | {"model": {"source": "slab.so"}})
    process = client.run("serial", job_path, "--raw", tmp_path / "raw", exit_code=None)
    assert process.returncode == 0 or "Read-only" in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)
