"""The limits that a model's shell or node has, and a node without temporary space."""

import os
import resource
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support import faults
from support.command_models import write_command_job
from support.harness import Client, Cluster, wait_until
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin, declare_files
from support.shell_models import run_serial, write_job
from support.stack_models import requires_unlimited_memory, run_with_limits, write_thread_job

MIB = 1 << 20

# Replaces quotactl_fd. Of a quota of 1 GiB, FREE_KIB are free while the launch has a file "filler".
QUOTA_SOURCE = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/quota.h>
#include <sys/syscall.h>
int faccessat(int, const char*, int, int);
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  if (number != SYS_quotactl_fd)
    return ((long (*)())dlsym(RTLD_NEXT, "syscall"))(number, a, b, c, d, e, f);
  const long used_kib = faccessat(a, "run/filler", 0, 0) == 0 ? (1 << 20) - FREE_KIB : 0;
  *(struct dqblk*)d = (struct dqblk){.dqb_bhardlimit = 1 << 20, .dqb_curspace = used_kib << 10};
  return 0;
}"""

requires_large_stack = pytest.mark.skipif(
    0 <= resource.getrlimit(resource.RLIMIT_STACK)[1] < 512 * MIB,
    reason="the hard limit of the stack is under 512 MiB",
)


def make_limit_setter(limit_id: int, soft_limit: int) -> Callable[[], None]:
    hard_limit = resource.getrlimit(limit_id)[1]
    return lambda: resource.setrlimit(limit_id, (soft_limit, hard_limit))


@requires_large_stack
def test_command_does_not_inherit_a_small_stack_limit(client: Client, tmp_path: Path) -> None:
    job_path = write_job(
        tmp_path, "echo $(ulimit -s)$OMP_STACKSIZE > restart.txt", {}, steps=2, slices=1
    )
    set_limit = make_limit_setter(resource.RLIMIT_STACK, 4 * MIB)
    client.run("serial", job_path, "--raw", tmp_path / "result", preexec_fn=set_limit)
    assert (tmp_path / "result/slice_00000/state/restart.txt").read_text() == "262144\n"


@requires_large_stack
def test_plugin_has_a_large_stack_in_each_thread(
    model_environment: dict[str, str],
    model_directory: Path,
    make_job: Callable[..., Path],
    tmp_path: Path,
) -> None:
    fine_body = """volatile char values[200 << 20];
    for (long index = sizeof(values) - 1; index >= 0; index -= 1 << 20) values[index] = 1;
    long attributes[16], size_bytes = 0;
    int pthread_getattr_default_np(void*), pthread_attr_getstacksize(void*, long*);
    pthread_getattr_default_np(attributes);
    pthread_attr_getstacksize(attributes, &size_bytes);
    if (size_bytes != 256 << 20) return 1;"""
    compile_slab_plugin(model_directory, fine_body)
    arguments = ["serial", make_job(**SLAB_JOB), "--raw", tmp_path / "result"]
    set_limit = make_limit_setter(resource.RLIMIT_STACK, 4 * MIB)
    Client(environment=model_environment).run(*arguments, preexec_fn=set_limit)


@requires_unlimited_memory
@pytest.mark.parametrize(
    "limits",
    [
        {resource.RLIMIT_STACK: 512 * MIB},
        {resource.RLIMIT_STACK: resource.RLIM_INFINITY},
        {resource.RLIMIT_AS: 1 << 40},
    ],
    ids=["large_stack", "unlimited_stack", "limited_address_space"],
)
def test_stack_does_not_depend_on_inherited_limits(limits: dict[int, int], tmp_path: Path) -> None:
    job_path = write_thread_job(tmp_path, f"[ $(ulimit -s) = 262144 ] && ./threads {12 * MIB}")
    process = run_with_limits(job_path, limits)
    assert process.returncode == 0, process.stderr


@requires_unlimited_memory
@pytest.mark.parametrize(
    ("job_value", "host_value", "expected_text"),
    [("8", "512", "8192"), ("unlimited", "", "unlimited"), ("", "512", "524288")],
)
def test_variable_of_the_job_or_else_of_the_host_sets_the_stack(
    job_value: str, host_value: str, expected_text: str, tmp_path: Path
) -> None:
    environment = {"PARAREAL_STACK_MIB": job_value} if job_value else {}
    job_path = write_job(tmp_path, "ulimit -s > restart.txt", {}, 2, 1, environment=environment)
    limits = {resource.RLIMIT_AS: 64 << 30}
    process = run_with_limits(job_path, limits, PARAREAL_STACK_MIB=host_value)
    assert process.returncode == 0, process.stderr
    assert (tmp_path / "result/slice_00000/state/restart.txt").read_text().strip() == expected_text


@pytest.mark.parametrize(
    ("value", "expected_text"),
    [("1", "raise its variable PARAREAL_STACK_MIB"), ("1G", 'PARAREAL_STACK_MIB="1G" is invalid')],
)
def test_error_names_the_variable_of_the_stack(
    value: str, expected_text: str, tmp_path: Path
) -> None:
    environment = {"PARAREAL_STACK_MIB": value}
    job_path = write_thread_job(tmp_path, f"exec ./threads {2 * MIB}", environment=environment)
    assert expected_text in run_with_limits(job_path, {}).stderr


def test_bundle_with_an_invalid_stack_size_is_refused(
    cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    compile_slab_plugin(tmp_path)
    declare_files(tmp_path, variables={"PARAREAL_STACK_MIB": "1G"})
    job_path = make_job(**SLAB_JOB | {"model": {"source": "slab.so"}})
    error = cluster.run("submit", job_path, "--retry-timeout", 2, exit_code=2).stderr
    assert 'PARAREAL_STACK_MIB="1G" is invalid' in error


def test_node_with_an_invalid_stack_size_solves_no_model(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    cluster.kill_node(1)
    cluster.start_node(1, {"PARAREAL_STACK_MIB": "1G"})
    cluster.wait_until_connected()
    nodes = cluster.read_json("cluster", "status")["nodes"]
    assert [node["allow_job_code"] for node in nodes] == [True, False]
    assert "PARAREAL_STACK_MIB" in cluster.read_log(1)
    cluster.complete_run(write_job(tmp_path, "echo $2 > restart.txt", {}, steps=1, slices=1))


def test_netcdf_files_are_read_under_a_file_size_limit(client: Client, tmp_path: Path) -> None:
    """The limit is smaller than the client's own program."""
    job_path = write_job(tmp_path, "cat source > a.nc", {}, steps=2, slices=1, state=["a.nc"])
    with netCDF4.Dataset(tmp_path / "model/source", "w") as dataset:
        dataset.history = "Friday"
    set_limit = make_limit_setter(resource.RLIMIT_FSIZE, 8 * MIB)
    client.run("serial", job_path, "--raw", tmp_path / "result", preexec_fn=set_limit)
    assert b"Friday" not in (tmp_path / "result/slice_00000/state/a.nc").read_bytes()


@pytest.mark.parametrize(("free_kib", "exit_code"), [(4, 2), (9000, 0), (-4, 0)])
def test_quota_that_is_freed_before_the_end_fails_the_launch(
    free_kib: int, exit_code: int, tmp_path: Path
) -> None:
    """A hard limit that the usage exceeds is not enforced."""
    compile_library(tmp_path / "quota.so", QUOTA_SOURCE, f"-DFREE_KIB=({free_kib})")
    script = "echo > filler; sleep 1; rm filler; echo $2 > restart.txt"
    job_path = write_job(tmp_path, script, {}, steps=1, slices=1)
    error = run_serial(job_path, exit_code, LD_PRELOAD=str(tmp_path / "quota.so"))
    assert ("the quota of TMPDIR" in error) == (exit_code != 0)


def test_full_temporary_directory_refuses_no_job(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    mount_point = faults.mount_tmpfs(cluster, tmp_path / "temporary", "size=16m,nr_inodes=200")
    for index in range(2):
        cluster.kill_node(index)
        cluster.start_node(index, {"TMPDIR": mount_point})
    cluster.wait_until_connected()
    gate_script = "[ $2 != 2 ] || sleep 1; echo $2 > restart.txt"
    job_path = write_job(tmp_path, gate_script, {}, steps=2, slices=1)
    first_id = cluster.submit(job_path)
    job: dict[str, Any] = {"steps": 2, "slices": 1, "step_multiple": 2, "continue_from": first_id}
    run_id = cluster.submit(write_command_job(tmp_path / "next.toml", job))
    cluster.run("hold", run_id)
    cluster.run("wait", first_id)
    is_queued = cluster.get_status(run_id).get("awaits_predecessor")

    for index in range(os.statvfs(mount_point).f_ffree):
        (mount_point / f"filler-{index}").touch()
    cluster.run("release", run_id)
    error = cluster.run("submit", job_path, "--retry-timeout", 2, exit_code=3).stderr
    assert "No space left" in error
    assert "memory_bytes" not in error
    if is_queued:
        wait_until(lambda: "No space left" in str(cluster.get_status(run_id)))
    for path in mount_point.glob("filler-*"):
        path.unlink()
    assert cluster.read_json("wait", run_id)["state"] == "complete"
