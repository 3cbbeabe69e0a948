"""The example models, `parareal model check`, and the package that users build models with."""

import os
import re
import shutil
import subprocess

import pytest
from support.harness import (
    BINARY_DIRECTORY,
    BUILD_DIRECTORY,
    REPOSITORY,
    TEST_MODEL_ENVIRONMENT,
    TIMEOUT_S,
    Client,
    assert_within_bounds,
    compute_digests,
)
from support.isolation import DEFAULT_ISOLATION_ENVIRONMENT

CERTIFIED_EXAMPLES = ["cooling", "soil_heat", "aquifer"]


def get_job_path(example):
    return REPOSITORY / "examples" / f"{example}.toml"


def get_verdicts(report):
    return {check["name"]: check["verdict"] for check in report["checks"]}


def run_cmake(*arguments):
    subprocess.run(["cmake", *arguments], check=True, timeout=TIMEOUT_S)


def build_model(source_directory, prefix, build_directory):
    """Returns a client that loads the built model."""
    run_cmake("-S", source_directory, "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_cmake("--build", build_directory)
    return Client(environment={"PARAREAL_MODEL_DIRECTORY": build_directory / "lib/parareal/models"})


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """An installation of the model interface that was moved afterwards."""
    directory = tmp_path_factory.mktemp("package")
    installed = directory / "installed"
    run_cmake("--install", BUILD_DIRECTORY, "--component", "model_interface", "--prefix", installed)
    return installed.rename(directory / "moved")


@pytest.mark.parametrize("example", CERTIFIED_EXAMPLES)
def test_example_completes_on_a_cluster_within_its_bound(cluster, tmp_path, example):
    job = get_job_path(example)
    run_id = cluster.complete_run(job)
    assert_within_bounds(cluster, job, run_id, tmp_path, tolerance=1e-3)
    assert cluster.read_json("status", run_id)["error_bound"] > 0  # It ran in parallel.


def test_chaotic_model_gets_the_exact_serial_result_and_an_explanation(cluster, tmp_path):
    job = get_job_path("lorenz96")
    submitted = cluster.read_json("submit", job)
    assert re.search("chaotic.*serial time", " ".join(submitted["warnings"]))
    status = cluster.read_json("wait", submitted["run_id"])
    assert (status["work_ratio"], status["error_bound"]) == (1, 0)
    cluster.run("fetch", status["run_id"], "--raw", tmp_path / "cluster")
    cluster.run("serial", job, "--raw", tmp_path / "serial")
    digests = compute_digests(tmp_path / "cluster")
    assert len(digests) == 20
    assert digests == compute_digests(tmp_path / "serial")


@pytest.mark.parametrize("example", CERTIFIED_EXAMPLES)
def test_example_builds_against_the_installed_package_and_passes_every_check(
    prefix, tmp_path, example
):
    client = build_model(prefix / "share/parareal/models" / example, prefix, tmp_path)
    report = client.read_json("model", "check", get_job_path(example))
    assert set(get_verdicts(report).values()) == {"passed"}
    assert report["prediction"]["ideal_speedup"] > 1


def test_check_passes_every_solver_of_the_built_in_model(client, make_job):
    report = client.read_json("model", "check", make_job())
    assert set(get_verdicts(report).values()) == {"passed"}


def test_check_measures_the_growth_of_a_chaotic_model(client):
    report = client.read_json("model", "check", get_job_path("lorenz96"), "--slices", 20)
    assert get_verdicts(report)["error_bounds"] == "skipped"
    assert get_verdicts(report)["tiles"] == "passed"
    assert report["max_growth"] > 1000


def test_check_passes_the_tiles_of_both_plume_solvers(client):
    report = client.read_json("model", "check", get_job_path("plume"), "--slices", 3)
    verdicts = get_verdicts(report)
    assert "tiles" in verdicts
    assert set(verdicts.values()) == {"passed"}


def test_check_exits_with_1_on_a_false_bound(make_job):
    job = make_job(model={"name": "test-ring", "growth": 1.0021})
    client = Client(environment=TEST_MODEL_ENVIRONMENT)
    report = client.read_json("model", "check", job, exit_code=1)
    assert get_verdicts(report)["error_bounds"] == "failed"


def test_check_exits_with_2_on_an_invalid_key(client, make_job):
    job = make_job(model={"name": "soil-heat", "layers": 0})
    assert "model.layers=0" in client.run("model", "check", job, exit_code=2).stderr


def test_job_with_more_slots_per_solve_than_any_node_is_refused(cluster, make_job):
    job = make_job(model={"name": "aquifer"}, slots_per_solve=500)
    for command in ("plan", "submit"):
        assert "slots_per_solve=500" in cluster.run(command, job, exit_code=2).stderr


def test_missing_executable_is_reported_when_the_job_is_read(tmp_path):
    shutil.copy(BUILD_DIRECTORY / "lib/parareal/models/aquifer.so", tmp_path)
    client = Client(environment={"PARAREAL_MODEL_DIRECTORY": tmp_path})
    result = client.run("model", "check", get_job_path("aquifer"), exit_code=2)
    assert "aquifer-solver is missing" in result.stderr


@pytest.mark.parametrize(
    ("page", "name"), [("own-model", "cooling"), ("splitting-a-model", "plate")]
)
def test_tutorial_works_as_written(prefix, tmp_path, page, name):
    text = (REPOSITORY / f"docs/{page}.md").read_text()
    blocks = re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL)
    shutil.copytree(prefix / "share/parareal/models" / name, tmp_path, dirs_exist_ok=True)
    for language, content in blocks:
        if language == "toml":
            (tmp_path / f"{name}.toml").write_text(content)
    script = "".join(content for language, content in blocks if language == "sh")
    environment = DEFAULT_ISOLATION_ENVIRONMENT | {
        "PREFIX": str(prefix),
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
    }
    subprocess.run(
        ["sh", "-ec", script], cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S
    )
    assert len(list((tmp_path / "results").glob("*.nc"))) == 1
