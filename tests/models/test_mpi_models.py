"""Models that start executables, with a real mpirun."""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest
from support.harness import Client, is_process_running, wait_until, write_job
from support.isolation import ISOLATED_ENVIRONMENT, UNISOLATED_ENVIRONMENT, requires_namespaces
from support.model_builders import declare_files, list_descendant_ids

# Usage: solver DIRECTORY. Each rank creates DIRECTORY/PID, and all run until DIRECTORY/end exists.
SOLVER = r"""
#include <mpi.h>
#include <omp.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  if (chdir(arguments[1]) != 0 || omp_get_max_threads() != 1) {
    fprintf(stderr, "cannot open the namelist \xe9 in %s\n", arguments[1]);
    MPI_Abort(MPI_COMM_WORLD, 3);
  }
  char name[32];
  sprintf(name, "%d", getpid());
  fclose(fopen(name, "w"));
  while (access("end", F_OK) != 0) usleep(10000);
  return MPI_Finalize();
}
"""
MODEL = """
import os, pathlib, subprocess, time
import numpy as np

class Model:
    version = "1"
    step_duration_s = 3600

    def __init__(self, config):
        self.directory = config.get_text("directory", "")
        self.rank_count = config.slots_per_solve
        config.add_variable("mass", {{"x": 1}})

    def get_initial_state(self):
        return {{"mass": np.zeros(1)}}

    def advance_fine(self, state, first_step_index, step_count):
        solver = pathlib.Path(__file__).with_name("solver")
        command = ["mpirun", "-n", str(self.rank_count), solver, self.directory]
        {statement}
        return state
"""
STATEMENTS = {
    "ranks": "subprocess.run(command, check=True)",
    "capturing": "subprocess.run(command, check=True, capture_output=True)",
    "aborting": "subprocess.run(command); os.abort()",
    # The backtraces of 200 ranks follow the cause.
    "tracing": "subprocess.run(command); print('at solver.f90:4\\nat main.f90:9\\n' * 200); 1 / 0",
    "reading": "print('progress\\n' * 100000); open(self.directory)",
    "binding": "subprocess.run(['taskset', '-c', str(min(os.sched_getaffinity(0))), *command])",
    # Fails if two solves with one TMPDIR overlap.
    "exclusive": "os.mkdir(path := os.environ['TMPDIR'] + '/x'); time.sleep(0.2); os.rmdir(path)",
    "starting": "time.sleep(0.2)",
}


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    command = ["mpicc", "-fopenmp", "-xc", "-", "-o", directory / "solver"]
    subprocess.run(command, input=SOLVER, text=True, check=True)
    for name, statement in STATEMENTS.items():
        (directory / f"{name}.model.py").write_text(MODEL.format(statement=statement))
        declare_files(directory, name, paths=["solver"], programs=["mpirun", "taskset"])
    return UNISOLATED_ENVIRONMENT | {
        "PARAREAL_MODEL_DIRECTORY": directory,
        "PARAREAL_PYTHON": sys.executable,
        "OMP_PROC_BIND": "true",
    }


def write_rank_job(directory, name="ranks", **keys):
    keys = {"steps": 1, "slices": 1, "tolerance": 0, "slots_per_solve": 2} | keys
    model = {"name": name, "directory": str(directory)}
    return write_job(directory.with_suffix(".toml"), model=model, **keys)


def start_ranks(cluster, directory, **keys):
    """Returns the run's ID and the process IDs of its ranks."""
    directory.mkdir()
    run_id = cluster.submit(write_rank_job(directory, **keys))

    def find_ranks():
        # The ranks of validation's probe have been killed.
        pids = list(filter(is_process_running, (int(path.name) for path in directory.iterdir())))
        return len(pids) == 2 and pids

    return run_id, wait_until(find_ranks)


def is_stopped(pid):
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def list_shared_memory_paths(pid):
    mappings = Path(f"/proc/{pid}/maps").read_text().split()
    paths = [Path(word) for word in mappings if word.startswith("/dev/shm/")]
    assert paths
    return paths


def test_ranks_are_unbound_and_leave_nothing_when_cancelled(start_cluster, environment, tmp_path):
    cluster = start_cluster(2, "--solve-slots", 2, environment=environment)
    run_id, pids = start_ranks(cluster, tmp_path / "ranks")
    assert [os.sched_getaffinity(pid) for pid in pids] == [os.sched_getaffinity(0)] * 2
    segment_paths = list_shared_memory_paths(pids[0])

    cluster.run("cancel", run_id)
    wait_until(lambda: not any(map(is_process_running, pids)))
    wait_until(lambda: not any(path.exists() for path in segment_paths))


def test_node_removes_the_models_own_core_binding(start_cluster, environment, tmp_path):
    cluster = start_cluster(2, "--solve-slots", 2, environment=environment)
    _, pids = start_ranks(cluster, tmp_path / "ranks", name="binding")
    thread_ids = [int(path.name) for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()]
    expected_affinities = [os.sched_getaffinity(0)] * len(thread_ids)
    wait_until(lambda: list(map(os.sched_getaffinity, thread_ids)) == expected_affinities)


def test_ranks_end_when_their_node_is_killed(start_cluster, environment, tmp_path):
    cluster = start_cluster(1, "--solve-slots", 2, environment=environment)
    cluster.start_nodes("--nodes", 2)
    _, pids = start_ranks(cluster, tmp_path / "ranks")
    segment_paths = list_shared_memory_paths(pids[0])
    cluster.kill_node(0)
    wait_until(lambda: not any(map(is_process_running, pids)))
    cluster.start_nodes()
    assert not any(path.exists() for path in segment_paths)


def test_temporary_cluster_has_the_slots_of_one_solve(environment, tmp_path):
    (tmp_path / "ranks/end").mkdir(parents=True)
    job = write_rank_job(tmp_path / "ranks")
    Client(environment=environment).run("run", job, "--nodes", 2, "--output", tmp_path)
    assert (tmp_path / "ranks.nc").exists()


def test_client_starts_no_more_ranks_than_it_has_cores(start_cluster, environment, tmp_path):
    cluster = start_cluster(2, "--solve-slots", 2, environment=environment)
    run_id = cluster.complete_run(write_rank_job(tmp_path / "job", "exclusive", steps=2, slices=2))
    cores = sorted(os.sched_getaffinity(0))[:2]
    client = Client(cluster.config_path, environment | {"TMPDIR": tmp_path})
    client.run("verify", run_id, "--recompute", preexec_fn=lambda: os.sched_setaffinity(0, cores))


def test_preemption_stops_and_resumes_every_rank(start_cluster, environment, tmp_path):
    cluster = start_cluster(1, "--solve-slots", 2, environment=environment)
    cluster.start_nodes("--nodes", 2)
    low_run_id, pids = start_ranks(cluster, tmp_path / "low", priority="low")
    urgent_run_id, _ = start_ranks(cluster, tmp_path / "urgent", priority="urgent")
    wait_until(lambda: all(map(is_stopped, pids)))
    (tmp_path / "urgent/end").touch()
    wait_until(lambda: not any(map(is_stopped, pids)))
    (tmp_path / "low/end").touch()
    cluster.run("wait", low_run_id, urgent_run_id)


def find_sandboxed_ranks(cluster, other_pids):
    pids = []
    for pid in (pid for node in cluster.nodes for pid in list_descendant_ids(node["pid"])):
        with contextlib.suppress(OSError):
            is_rank = Path(f"/proc/{pid}/comm").read_text() == "solver\n"
            if is_rank and len(list(Path(f"/proc/{pid}/cwd").glob("[0-9]*"))) == 2:
                pids += [pid] * (pid not in other_pids)
    return pids if len(pids) >= 2 else []


def end_sandboxed_solves(cluster, run_id, other_pids):
    """Returns whether the run is complete. Its repeated sample has further sandboxes."""
    for pid in find_sandboxed_ranks(cluster, other_pids):
        with contextlib.suppress(OSError):
            Path(f"/proc/{pid}/cwd/end").touch()
    return cluster.get_status(run_id).get("state") == "complete"


def start_sandboxed_ranks(cluster, directory, other_pids=(), **keys):
    """As start_ranks. A rank's directory is the sandbox's own, which is /proc/PID/cwd here."""
    model = {"name": "ranks", "directory": "/tmp"}
    keys |= {"slices": 1, "slots_per_solve": 2, "model": model}
    run_id = cluster.submit(write_job(directory / "job.toml", **keys))

    return run_id, wait_until(lambda: find_sandboxed_ranks(cluster, other_pids))


@requires_namespaces
def test_preemption_cancellation_and_node_loss_reach_sandboxed_ranks(
    start_cluster, environment, tmp_path
):
    cluster = start_cluster(1, "--solve-slots", 2, environment=environment | ISOLATED_ENVIRONMENT)
    cluster.start_nodes("--nodes", 2)
    _, low_pids = start_sandboxed_ranks(cluster, tmp_path, steps=1, priority="low")
    assert [os.sched_getaffinity(pid) for pid in low_pids] == [os.sched_getaffinity(0)] * 2
    for ending in ("completion", "cancellation", "node loss"):
        run_id, pids = start_sandboxed_ranks(
            cluster, tmp_path, low_pids, steps=2, priority="urgent"
        )
        wait_until(lambda: all(map(is_stopped, low_pids)))
        if ending == "completion":
            wait_until(lambda run_id=run_id: end_sandboxed_solves(cluster, run_id, low_pids))
        elif ending == "cancellation":
            cluster.run("cancel", run_id)
        else:
            cluster.kill_node(0)
            pids += low_pids
        wait_until(lambda pids=pids: not any(map(is_process_running, pids)))
        wait_until(lambda: not any(map(is_stopped, filter(is_process_running, low_pids))))


def test_mpirun_works_in_a_slurm_task(environment, tmp_path):
    values = {"JOBID": 1, "JOB_ID": 1, "TASKS_PER_NODE": 1, "CPUS_PER_TASK": 2}
    values |= {"NODELIST": "localhost", "JOB_NODELIST": "localhost", "JOB_CPUS_PER_NODE": 2}
    client = Client(environment=environment | {f"SLURM_{k}": v for k, v in values.items()})
    (tmp_path / "ranks/end").mkdir(parents=True)
    client.run("serial", write_rank_job(tmp_path / "ranks"), "--step", 1)
    assert len(list(tmp_path.glob("ranks/[0-9]*"))) == 2


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("ranks", "cannot open the namelist"),
        ("capturing", "cannot open the namelist"),
        ("aborting", "cannot open the namelist"),
        ("tracing", "cannot open the namelist"),
        ("reading", "FileNotFoundError"),
    ],
)
def test_error_of_a_run_has_the_models_own_cause(start_cluster, environment, tmp_path, name, cause):
    cluster = start_cluster(3, "--solve-slots", 2, environment=environment)
    run_id = cluster.submit(write_rank_job(tmp_path / "absent", name))
    cluster.run("wait", run_id, exit_code=1)
    message = cluster.read_json("status", run_id)["error"]["message"]
    assert cause in message
    assert str(tmp_path / "absent") in message
    assert len(message) < 3000


def test_plan_counts_a_start_for_each_sample(start_cluster, environment, tmp_path):
    cluster = start_cluster(2, "--solve-slots", 2, environment=environment)
    output = {"means": "month", "sampling": "day"}
    job = write_rank_job(tmp_path / "job", "starting", steps=100 * 24, output=output)
    (planned_job,) = cluster.read_json("plan", job)["jobs"]
    assert planned_job["serial_duration_s"] == pytest.approx(100 * 0.2, rel=0.5)
