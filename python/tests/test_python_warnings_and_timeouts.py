"""The Python client passes on warnings, and no run or thread disturbs another's result."""

import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import parareal
import pytest
from support.harness import BINARY_DIRECTORY, SMALL_JOB, format_toml
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_script

EXECUTABLE = BINARY_DIRECTORY / "parareal"


def test_slow_caller_gets_no_timeout_for_complete_run(
    start_cluster, model_directory, model_environment, tmp_path
):
    timeout_s = 10
    resume_path = tmp_path / "resumed"
    fine_body = f'while (first_step_index > 0 && access("{resume_path}", F_OK)) usleep(10000);'
    compile_slab_plugin(model_directory, fine_body)
    cluster = start_cluster(3, environment=model_environment)
    run = parareal.Client(cluster.config_path).get_run(cluster.submit_by_http(SLAB_JOB))
    cluster.wait_for_slices(run.run_id, 1)
    slices = run.iterate_slices(timeout_s=timeout_s)
    next(slices)
    resume_path.touch()
    time.sleep(timeout_s)
    cluster.wait_for_state(run.run_id, "complete")
    assert len(list(slices)) == 3


def test_warnings_of_the_executable_name_the_callers_line(cluster, make_job, tmp_path):
    wrapper_path = tmp_path / "parareal"
    write_script(wrapper_path, f'echo "warning: check model.dt" >&2; exec {EXECUTABLE} "$@"')
    with pytest.warns(parareal.SubmissionWarning, match="check model.dt") as records:
        run = parareal.Client(cluster.config_path, executable=wrapper_path).submit_job(make_job())
    assert {record.filename for record in records} == {__file__}
    run.wait_until_complete()
    with pytest.warns(UserWarning, match="check model.dt"):
        run.fetch_netcdf(tmp_path / "result.nc")


def test_dataset_never_reads_a_later_download(cluster, tmp_path):
    client = parareal.Client(cluster.config_path, executable=EXECUTABLE)
    selections = []
    for step_count in (400, 800):
        run = client.submit_job(SMALL_JOB | {"steps": step_count})
        run.wait_until_complete()
        with run.open_dataset(tmp_path / "member.nc") as dataset:
            selections.append(dataset["step"][-1])
    with pytest.raises(parareal.PararealError, match="was replaced"):
        selections[0].load()
    assert selections[1] == 800


def test_unavailable_run_does_not_block_other_threads(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job())
    client = parareal.Client(cluster.config_path)
    first_slice = next(client.get_run(run_id).iterate_slices())
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        config = {"api_urls": [f"http://127.0.0.1:{listener.getsockname()[1]}"]}
        config["token_file"] = str(cluster.directory / "token")
        (tmp_path / "client.toml").write_text(format_toml(config))
        blocked_client = parareal.Client(tmp_path / "client.toml", retry_timeout_s=0)
        executor.submit(blocked_client.get_run(run_id).read_variables, first_slice)
        with listener.accept()[0]:
            completion = executor.submit(client.get_run(run_id).wait_until_complete)
            assert completion.result(timeout=15).state == "complete"


def test_infinite_retry_timeout_applies_to_the_executable(cluster, make_job, tmp_path):
    client = parareal.Client(cluster.config_path, executable=EXECUTABLE, retry_timeout_s=math.inf)
    run = client.get_run(cluster.complete_run(make_job()))
    assert run.fetch_netcdf(tmp_path / "result.nc").exists()


def test_dataset_may_have_no_records(cluster, make_job, tmp_path):
    first_run_id = cluster.complete_run(make_job(output={"snapshots": SMALL_JOB["steps"]}))
    client = parareal.Client(cluster.config_path, executable=EXECUTABLE)
    run = client.submit_job({"steps": 40, "slices": 4, "continue_from": first_run_id})
    run.wait_until_complete()
    with run.open_dataset(tmp_path / "result.nc") as dataset:
        assert dataset.load().sizes["time"] == 0
