"""The files that a command model's launch gets, and those that are saved after it."""

import os
import random
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support.command_models import read_files, write_command_job
from support.faults import enter_mount_namespace
from support.harness import Cluster, wait_until
from support.isolation import ISOLATED_ENVIRONMENT, requires_namespaces
from support.shell_models import run_serial, write_job


def write_netcdf_file(path: Path, file_format: str = "NETCDF4") -> None:
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        dataset.history = "Friday"
        dataset.createVariable("time", "f8")[...] = 2


@pytest.mark.parametrize("seed", range(4))
def test_chain_equals_the_same_launches_in_one_directory(seed: int, tmp_path: Path) -> None:
    """Each of three restart files is rewritten only at its own random steps."""
    generator = random.Random(seed)
    read_directory = ["restart", "input"][seed % 2]
    names = ["part_1", "part_2", "slow"]
    script = "".join(f"read {name} < {read_directory}/{name}\n" for name in [*names, "sum"])
    script += "step=$1\nwhile [ $step != $2 ]; do step=$((step + 1))\n"
    script += f"sum=$((sum * 3 % 1009 + {' + '.join(names)}))\n"
    for name in names:
        for step in generator.sample(range(1, 13), 2):
            script += f"if [ $step = {step} ]; then {name}=$sum; echo $sum > restart/{name}; fi\n"
    script += "done\necho $sum > restart/sum"
    files = {f"{read_directory}/{name}": "1\n" for name in [*names, "sum"]} | {"restart/.keep": ""}
    state = [{"write": "restart/*", "read": f"{read_directory}/*"}]
    run_serial(write_job(tmp_path, script, files, steps=16, slices=8, state=state))

    manual = Path(shutil.copytree(tmp_path / "model", tmp_path / "manual"))
    for index in range(8):
        subprocess.run(["./run.sh", str(2 * index), str(2 * index + 2)], cwd=manual, check=True)
        if read_directory != "restart":
            shutil.copytree(manual / "restart", manual / read_directory, dirs_exist_ok=True)
    final_state = read_files(tmp_path / "result/slice_00007/state", "restart/*")
    assert final_state == read_files(manual, "restart/[!.]*")


@pytest.mark.parametrize(
    ("pattern", "expected_steps"), [("restart_*", [2, 4, 6, 8]), ("restart_0{{end_step}}", [8])]
)
def test_only_a_placeholder_makes_a_restart_file_replace_the_earlier_one(
    pattern: str, expected_steps: list[int], tmp_path: Path
) -> None:
    run_serial(write_job(tmp_path, "echo $2 > restart_0$2", {}, state=[pattern]))
    final_state = read_files(tmp_path / "result/slice_00003/state", "restart*")
    assert final_state == {f"restart_0{step}": b"%d\n" % step for step in expected_steps}


def test_removed_restart_file_does_not_return_to_its_initial_version(tmp_path: Path) -> None:
    script = "echo $2 > restart/fast; echo 2 > restart/slow; [ $2 != 6 ] || rm restart/slow"
    job_path = write_job(tmp_path, script, {"restart/slow": "1"}, state=["restart/*"])
    assert "removed the restart file restart/slow" in run_serial(job_path, exit_code=1)


def test_output_with_the_time_of_its_source_is_saved(tmp_path: Path) -> None:
    script = "echo $2 > restart.txt; cp -p input.txt out/new; cp -p input.txt out/replaced"
    files = {"input.txt": "input", "out/replaced": "stale", "out/untouched": "stale"}
    run_serial(write_job(tmp_path, script, files, outputs=["out/*"]))
    outputs = read_files(tmp_path / "result/slice_00003/outputs", "out/*")
    assert outputs == {"out/new": b"input", "out/replaced": b"input"}


def test_link_or_change_of_mode_writes_no_file(tmp_path: Path) -> None:
    script = """total=0
[ $1 = 0 ] || { ln restart_$1 fort.10; chmod 444 restart_$1; read total < fort.10; }
chmod 600 out_old; ln out_linked fort.11; cp -p input.txt out_equal; cp -p out_old out_other
echo $((total + $2 - $1)) > restart_$2"""
    files = dict.fromkeys(["input.txt", "out_old", "out_linked", "out_equal", "out_other"], "1")
    job_path = write_job(tmp_path, script, files, state=["restart_*"], outputs=["out_*"])
    (tmp_path / "model/command.bundle.toml").write_text('programs = ["chmod", "cp", "ln"]')
    run_serial(job_path)
    directory = tmp_path / "result/slice_00003"
    assert (directory / "state/restart_8").read_text() == "8\n"
    assert set(read_files(directory / "outputs", "*")) == {"out_equal", "out_other"}


def test_links_resolve_in_the_work_directory(tmp_path: Path) -> None:
    script = "cat input.nml settings/input.nml previous.txt > restart.txt; echo $2 > config/step"
    files = {"config/input.nml": "old ", "config/input.nml.template": "{{viscosity}} "}
    files["config/start"] = "0\n"
    state = ["restart.txt", {"write": "config/step", "read": "config/start"}]
    job_path = write_job(
        tmp_path, script, files, steps=2, slices=1, state=state, variables={"viscosity": 500}
    )
    links = {"input.nml": "config/input.nml", "settings": "config", "previous.txt": "config/start"}
    for name, target in links.items():
        (tmp_path / "model" / name).symlink_to(target)
    run_serial(job_path)
    assert (tmp_path / "result/slice_00000/state/restart.txt").read_text() == "500 500 0\n"


def test_log_of_an_earlier_execution_shows_no_success(tmp_path: Path) -> None:
    script = "echo $2 > restart.txt; if [ $2 = 6 ]; then echo error; else echo done; fi >> run.log"
    job_path = write_job(tmp_path, script, {"run.log": "done\n"}, logs=["run.*"], success="done")
    error = run_serial(job_path, exit_code=1)
    assert "from step 4 to 6, the command exited with code 0, but no log contains" in error


@pytest.mark.parametrize(
    ("rule", "exit_code", "expected_text"),
    [
        ({"expected": {"time": "{{end_step}}"}}, 1, "has time=2; expected 4"),
        ({"read": "start.nc"}, 2, 'read="start.nc" of model.state applies to no file'),
    ],
)
def test_every_matching_state_rule_applies(
    rule: dict[str, Any], exit_code: int, expected_text: str, tmp_path: Path
) -> None:
    state = ["*.nc", {"write": "ocean.nc"} | rule]
    job_path = write_job(tmp_path, "cat source > ocean.nc", {}, state=state)
    write_netcdf_file(tmp_path / "model/source")
    assert expected_text in run_serial(job_path, exit_code=exit_code)


def test_stamp_that_only_the_cold_start_writes_is_named(tmp_path: Path) -> None:
    script = "echo $2 > restart.txt; [ $1 != 0 ] || cat grid_${TZ:-UTC} > grid.nc"
    job_path = write_job(tmp_path, script, {}, outputs=["grid.nc"])
    for time_zone in ["UTC", "AAA-24"]:
        with netCDF4.Dataset(tmp_path / f"model/grid_{time_zone}", "w") as dataset:
            dataset.generated = time_zone
    assert "attribute 'generated' differs" in run_serial(job_path, exit_code=2)


def test_later_slice_is_compared_on_a_cluster(cluster: Cluster, tmp_path: Path) -> None:
    """The cold start writes the first mean, and the slice from step 6 the second."""

    def submit_job(mean: str) -> str:
        script = "for s in 1 7; do\n"
        script += f"  [ $1 -lt $s -a $s -le $2 ] && echo {mean} > mean_$s\n"
        script += "done; echo $2 > restart.txt"
        keys = {"outputs": ["mean_*"], "check_every_restart": False}
        return cluster.submit(write_job(tmp_path, script, {}, 10, 5, **keys))

    status = cluster.read_json("wait", submit_job("$((s - $1))"), exit_code=1)
    assert status["accepted_count"] <= 3
    assert "steps 4 to 8 with a restart at step 6" in status["error"]["message"]
    run_id = submit_job("$s")
    # The check has run 3 more slices at the start, and 5 more at that slice.
    assert cluster.read_json("wait", run_id)["work_ratio"] == pytest.approx((5 + 3 + 5) / 5)
    cluster.run("verify", run_id, "--recompute")


def test_later_comparison_of_a_continuation_starts_from_its_state(
    cluster: Cluster, tmp_path: Path
) -> None:
    script = "read sum < restart.txt; s=$1; while [ $s != $2 ]; do s=$((s + 1)); sum=$((sum + s))\n"
    script += (
        "echo $sum > sum_$s; [ $s != 9 ] || echo more >> sum_$s; done; echo $sum > restart.txt"
    )
    job_path = write_job(
        tmp_path, script, {"restart.txt": "0\n"}, 2, 1, outputs=["sum_*"], check_every_restart=False
    )
    job = {"steps": 7, "slices": 7, "continue_from": cluster.complete_run(job_path)}
    run_id = cluster.complete_run(write_command_job(tmp_path / "next.toml", job))
    assert cluster.read_json("status", run_id)["work_ratio"] >= (7 + 8) / 7
    cluster.run("fetch", run_id, "--raw", tmp_path / "result")
    assert (tmp_path / "result/slice_00006/state/restart.txt").read_text() == "45\n"


@pytest.mark.parametrize("last_line", [":", "sleep 0.5; rm filler"])
def test_launch_on_a_full_file_system_fails(
    last_line: str, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    enter_mount_namespace()
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", mount_point], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", mount_point], check=True))
    script = f"echo $2 > restart.txt; head -c 5000000 /dev/zero > filler 2> /dev/null; {last_line}"
    job_path = write_job(tmp_path, script, {}, steps=2, slices=1)
    assert "was full" in run_serial(job_path, exit_code=2, TMPDIR=str(mount_point))


@requires_namespaces
def test_backslash_in_a_name_reaches_no_other_file(tmp_path: Path) -> None:
    outside = tmp_path / "outside"
    outside.mkdir()
    with netCDF4.Dataset(outside / "b.nc", "w") as dataset:
        dataset.createVariable("time", "f8")[...] = 424242
    script = f"ln -s {outside} a; cat source > 'a\\b.nc'"
    state = [{"write": "a?b.nc", "expected": {"time": 2}}]
    job_path = write_job(tmp_path, script, {}, steps=2, slices=1, state=state)
    write_netcdf_file(tmp_path / "model/source")
    run_serial(job_path, **ISOLATED_ENVIRONMENT)
    assert os.listdir(outside) == ["b.nc"]
    assert b"Friday" not in (tmp_path / "result/slice_00000/state/a\\b.nc").read_bytes()


def wrap_bubblewrap(directory: Path, script: str) -> dict[str, str]:
    """Returns the environment in which `script` runs before each sandbox."""
    path = directory / "bin/bwrap"
    path.parent.mkdir()
    path.write_text(f'#!/bin/sh\n{script}\nexec {shutil.which("bwrap")} "$@"\n')
    path.chmod(0o755)
    return ISOLATED_ENVIRONMENT | {"PATH": f"{path.parent}:{os.environ['PATH']}"}


@requires_namespaces
def test_netcdf_files_are_parsed_in_a_sandbox(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, "cat source > a.nc", {}, steps=2, slices=1, state=["a.nc"])
    write_netcdf_file(tmp_path / "model/source")
    run_serial(job_path, **wrap_bubblewrap(tmp_path, f'echo "$@" >> {tmp_path}/commands'))
    lines = (tmp_path / "commands").read_text().splitlines()
    arguments = next(line for line in lines if line.endswith("--inspect-model-files")).split()
    assert "--unshare-all" in arguments
    assert ("--seccomp" in arguments) == (os.geteuid() == 0)
    mounts = [arguments[index + 1] for index, word in enumerate(arguments) if "-bind" in word]
    assert [path for path in mounts if tmp_path.is_relative_to(path)] == []
    assert arguments.count("--bind") == 1


@requires_namespaces
def test_node_that_cannot_start_a_sandbox_does_not_fail_the_run(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    # One launch fails, and so does the test of the sandbox that follows it.
    script = f"""case "$*" in
    *run.sh\\ 4\\ 6) mkdir {tmp_path}/failed && mkdir {tmp_path}/failing && exit 1;;
    */bin/true) rmdir {tmp_path}/failing && exit 1;;
    esac"""
    cluster = start_cluster(2, environment=wrap_bubblewrap(tmp_path, script))
    cluster.complete_run(write_job(tmp_path, "echo $2 > restart.txt", {}))
    assert (tmp_path / "failed").exists()


@pytest.mark.parametrize("is_path", [False, True])
def test_continuation_cannot_change_the_calendar(
    cluster: Cluster, is_path: bool, tmp_path: Path
) -> None:
    def write_dated_job(source: str = "", **keys: str) -> Path:
        clock = {"dt_s": 86400, "start_date": "0001-01-01"} | keys
        job_path = write_job(tmp_path, "echo $2 > restart.txt", {}, 4, 1, **clock)
        job_path.write_text(f"{source}\n{job_path.read_text()}")
        return job_path

    run_id = cluster.complete_run(write_dated_job(calendar="noleap"))
    cluster.run("fetch", run_id, "--restart", tmp_path / "start")
    source = "continue_from = " + ('{ path = "start" }' if is_path else f'"{run_id}"')
    assert "model.calendar" in cluster.run("submit", write_dated_job(source), exit_code=2).stderr
    cluster.complete_run(write_dated_job(source, calendar="365_day"))


def test_fetch_every_regenerates_released_states(cluster: Cluster, tmp_path: Path) -> None:
    job_path = write_job(tmp_path, "echo $2 > restart.txt; echo launch $1 $2", {})
    job_path.write_text(f"keep_every_slices = 4\n{job_path.read_text()}")
    run_id = cluster.complete_run(job_path)
    wait_until(lambda: cluster.read_json("status", run_id).get("thinned"))
    assert (
        cluster.read_json("fetch", run_id, "--raw", tmp_path / "all")["released_slice_count"] == 3
    )
    log = cluster.run("fetch", run_id, "--every", 4, "--raw", tmp_path / "every").stderr
    assert set(read_files(tmp_path / "every", "*/state/*").values()) == {b"4\n", b"8\n"}
    # A saved slice has its digest, and needs no split check, which an old run may not pass.
    assert (log.count("launch 0 2"), log.count("launch 0 4")) == (1, 0)
