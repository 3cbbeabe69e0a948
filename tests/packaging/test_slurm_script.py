"""night.sbatch, with mocks of the Slurm commands and three nodes on loopback addresses."""

import os
import signal
import subprocess
import time

import pytest
import xarray
from support.faults import enter_mount_namespace
from support.harness import BINARY_DIRECTORY, SLOW_JOB, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.slurm import MOCKS, start_night

BRIEF_JOB = SLOW_JOB | {"steps": 200, "slices": 4}


def make_pid_mocks(directory):
    """Returns mocks that record the process IDs of the nodes, and whose scancel terminates them."""
    return MOCKS | {
        "parareald": f'echo $$ >> {directory}/pids; exec {BINARY_DIRECTORY}/parareald "$@"',
        "scancel": f"kill $(< {directory}/pids); touch {directory}/ended",
    }


def signal_processes(pid_path, signal_number):
    for pid in pid_path.read_text().split():
        os.kill(int(pid), signal_number)


def test_killed_allocation_leaves_complete_results_and_no_credentials(make_job, tmp_path):
    output_directory = tmp_path / "results"
    jobs = [make_job(name="long", **SLOW_JOB), make_job(name="short")]
    with start_night(tmp_path, MOCKS, jobs) as process:
        wait_until(lambda: (output_directory / "short.nc").exists() or process.poll())
    file_names = {path.name for path in output_directory.rglob("*") if path.is_file()}
    assert file_names == {"short.nc", "host1.toml", "host2.toml", "host3.toml"}


def test_allocation_lasts_until_every_complete_result_is_written(make_job, tmp_path):
    output_directory = tmp_path / "results"
    (output_directory / "blocked.nc").mkdir(parents=True)
    mocks = MOCKS | {"scancel": f"touch {tmp_path}/ended"}
    with start_night(tmp_path, mocks, [make_job(name="blocked"), make_job(name="other")]):
        wait_until((tmp_path / "ended").exists)
    paths = [path for path in output_directory.glob("*.nc") if path.is_file()]
    assert sorted(xarray.load_dataset(path).title for path in paths) == ["blocked", "other"]


def test_allocation_ends_once_all_nodes_have_exited(make_job, tmp_path):
    jobs = [make_job(name="long", **SLOW_JOB), make_job(name="short")]
    with start_night(tmp_path, make_pid_mocks(tmp_path), jobs) as process:
        wait_until((tmp_path / "results/short.nc").exists)
        signal_processes(tmp_path / "pids", signal.SIGKILL)
        assert process.wait(timeout=60) == 3
    assert (tmp_path / "ended").exists()


def test_allocation_ends_if_all_nodes_exit_after_run_has_failed(make_job, tmp_path):
    client_script = f"""
        [[ $1 == run ]] && echo $$ > {tmp_path}/run_pid
        [[ $1 == fetch ]] && touch {tmp_path}/fetched
        exec {BINARY_DIRECTORY}/parareal "$@" """
    mocks = make_pid_mocks(tmp_path) | {
        "parareal": client_script,
        "sleep": f"[[ -e {tmp_path}/fetched ]] && touch {tmp_path}/waiting; exec /bin/sleep $1",
    }
    jobs = [make_job(name="long", **SLOW_JOB), make_job(name="short")]
    with start_night(tmp_path, mocks, jobs) as process:
        wait_until((tmp_path / "results/short.nc").exists)
        signal_processes(tmp_path / "run_pid", signal.SIGKILL)
        wait_until((tmp_path / "waiting").exists)
        signal_processes(tmp_path / "pids", signal.SIGKILL)
        assert process.wait(timeout=60) == 128 + signal.SIGKILL
    assert (tmp_path / "ended").exists()


def test_allocation_ends_after_sigterm_to_the_batch_shell(make_job, tmp_path):
    jobs = [make_job(name="long", **SLOW_JOB), make_job(name="short")]
    with start_night(tmp_path, make_pid_mocks(tmp_path), jobs) as process:
        wait_until((tmp_path / "results/short.nc").exists)
        process.terminate()
        assert process.wait(timeout=60) == -signal.SIGTERM
    assert (tmp_path / "ended").exists()


def test_runs_survive_an_outage_after_srun_is_killed(make_job, tmp_path):
    # `cluster status` fails at once during the outage, so that the test need not await its timeout.
    client_script = f"""
        [[ $1 == cluster && -e {tmp_path}/outage ]] && exit 3
        exec {BINARY_DIRECTORY}/parareal "$@" """
    mocks = make_pid_mocks(tmp_path) | {
        "parareal": client_script,
        "srun": f"echo $$ > {tmp_path}/srun_pid\n{MOCKS['srun']}",
    }
    jobs = [make_job(name="short"), make_job(name="long", **BRIEF_JOB)]
    with start_night(tmp_path, mocks, jobs) as process:
        wait_until((tmp_path / "results/short.nc").exists)
        signal_processes(tmp_path / "pids", signal.SIGSTOP)
        (tmp_path / "outage").touch()
        signal_processes(tmp_path / "srun_pid", signal.SIGKILL)
        time.sleep(4)
        (tmp_path / "outage").unlink()
        signal_processes(tmp_path / "pids", signal.SIGCONT)
        assert process.wait(timeout=60) == 0
    assert (tmp_path / "results/long.nc").exists()


@pytest.mark.parametrize("is_output_blocked", [False, True])
def test_results_are_written_although_tmpdir_is_full(
    make_job, tmp_path, request, capfd, is_output_blocked
):
    """With BASH_COMPAT=5.0, each here-string needs a temporary file, as before bash 5.1."""
    enter_mount_namespace()
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", mount_point], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", mount_point], check=True))
    if is_output_blocked:
        (tmp_path / "results/first.nc").mkdir(parents=True)
    client_script = f"""
        [[ $1 == run ]] && cat /dev/zero > {mount_point}/filler
        exec {BINARY_DIRECTORY}/parareal "$@" """
    mocks = make_pid_mocks(tmp_path) | {
        "parareal": client_script,
        "srun": f"TMPDIR={tmp_path}\n{MOCKS['srun']}",
    }
    jobs = [make_job(name="first"), make_job(name="second")]
    with start_night(tmp_path, mocks, jobs, TMPDIR=str(mount_point), BASH_COMPAT="5.0") as process:
        assert process.wait(timeout=60) == (2 if is_output_blocked else 0)
    paths = [path for path in tmp_path.glob("results/*.nc") if path.is_file()]
    assert sorted(xarray.load_dataset(path).title for path in paths) == ["first", "second"]
    assert "second: complete" in capfd.readouterr().out


@pytest.mark.parametrize("run_id_source", ["list", "log"])
def test_results_are_written_after_run_is_killed(make_job, tmp_path, run_id_source):
    """The first list fails. Later ones may omit a new run, as in a cluster of over 17 nodes."""
    client_script = f"""
        [[ $1 == list ]] && mkdir {tmp_path}/outage 2> /dev/null && exit 3
        [[ $1 == list && {run_id_source} == log ]] && exit 0
        [[ $1 == run ]] || exec {BINARY_DIRECTORY}/parareal "$@"
        exec {BINARY_DIRECTORY}/parareal "$@" 2> >(while read -r line; do
            [[ {run_id_source} == log ]] && echo "$line" >&2
            [[ $line == "submitted long"* ]] && kill -KILL $$
        done)"""
    mocks = MOCKS | {"parareal": client_script, "scancel": f"touch {tmp_path}/ended"}
    jobs = [make_job(name="short"), make_job(name="long", **BRIEF_JOB)]
    with start_night(tmp_path, mocks, jobs):
        wait_until((tmp_path / "ended").exists)
    titles = [xarray.load_dataset(path).title for path in tmp_path.glob("results/*.nc")]
    assert set(titles) == {"long", "short"}


def test_allocation_ends_after_an_invalid_job(make_job, tmp_path):
    mocks = MOCKS | {"scancel": f"touch {tmp_path}/ended"}
    with start_night(tmp_path, mocks, [make_job(steps=-1)]):
        wait_until((tmp_path / "ended").exists)


def test_allocation_ends_after_a_failed_run(make_job, model_directory, tmp_path, capfd):
    compile_slab_plugin(model_directory, "if (first_step_index > 2) return 1;")
    mocks = MOCKS | {"scancel": f"touch {tmp_path}/ended"}
    jobs = [make_job(name="faulty", **SLAB_JOB), make_job(name="other")]
    with start_night(tmp_path, mocks, jobs, PARAREAL_MODEL_DIRECTORY=str(model_directory)):
        wait_until((tmp_path / "ended").exists)
    assert "faulty: failed" in capfd.readouterr().out
    assert [path.name for path in tmp_path.glob("results/*.nc")] == ["other.nc"]


def test_unwritten_result_survives_an_outage(make_job, tmp_path):
    (tmp_path / "results/blocked.nc").mkdir(parents=True)
    client_script = f"""
        [[ $1 == fetch ]] && mkdir {tmp_path}/outage 2> /dev/null && exit 3
        exec {BINARY_DIRECTORY}/parareal "$@" """
    mocks = MOCKS | {"parareal": client_script, "scancel": f"touch {tmp_path}/ended"}
    with start_night(tmp_path, mocks, [make_job(name="blocked"), make_job(name="other")]):
        wait_until((tmp_path / "ended").exists)
    assert (tmp_path / "outage").exists()
    paths = [path for path in tmp_path.glob("results/*.nc") if path.is_file()]
    assert sorted(xarray.load_dataset(path).title for path in paths) == ["blocked", "other"]


def test_allocation_ends_although_its_log_is_unwritable(make_job, tmp_path):
    (tmp_path / "results/blocked.nc").mkdir(parents=True)
    mocks = MOCKS | {"scancel": f"touch {tmp_path}/ended"}
    (tmp_path / "startup.sh").write_text("[[ $0 != *.sbatch ]] || exec > /dev/full\n")
    jobs = [make_job(name="blocked"), make_job(name="other")]
    with start_night(tmp_path, mocks, jobs, BASH_ENV=str(tmp_path / "startup.sh")):
        wait_until((tmp_path / "ended").exists)
    assert sum(path.is_file() for path in tmp_path.glob("results/*.nc")) == 2


def test_allocation_ends_if_an_unwritten_run_is_deleted(make_job, tmp_path):
    (tmp_path / "results/blocked.nc").mkdir(parents=True)
    client_script = f"""
        [[ $1 == fetch ]] && {BINARY_DIRECTORY}/parareal delete "$2" > /dev/null
        exec {BINARY_DIRECTORY}/parareal "$@" """
    mocks = MOCKS | {"parareal": client_script, "scancel": f"touch {tmp_path}/ended"}
    with start_night(tmp_path, mocks, [make_job(name="blocked"), make_job(name="other")]):
        wait_until((tmp_path / "ended").exists)
    assert [path.name for path in tmp_path.glob("results/*.nc") if path.is_file()] == ["other.nc"]
