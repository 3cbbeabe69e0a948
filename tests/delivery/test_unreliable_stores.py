"""Delivery to stores that fail requests, lose objects, or already have a result of the run."""

import json
import random
import shutil
from pathlib import Path

import pytest
from support.command_models import COUNTER_SCRIPT, read_files, write_counter_job
from support.harness import Cluster, write_job
from support.memory_bucket import start_memory_bucket
from support.model_builders import compile_library
from support.stores import PACED_JOB, configure_stores, sum_metric, wait_for_delivery

# As NFS does above a quota: every write succeeds, and close drops the data and fails.
FAILING_CLOSE_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("default"))) int close(int descriptor) {
  char link[40], path[4096] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  const int should_fail = readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/quota/") &&
                          strstr(path, "/state/") && ftruncate(descriptor, 0) == 0;
  const int result = syscall(SYS_close, descriptor);
  return should_fail ? (errno = EDQUOT, -1) : result;
}
"""


@pytest.fixture
def bucket():
    with start_memory_bucket() as server:
        yield server


@pytest.fixture
def cluster(start_cluster, bucket):
    return configure_stores(start_cluster(3), archive=bucket.store)


def submit_counter_job(cluster, directory, **keys):
    return cluster.submit(write_counter_job(directory / "job.toml", deliver_to="archive", **keys))


def assert_bucket_has_fetched_files(cluster, bucket, run_id, directory):
    prefix = wait_for_delivery(cluster, run_id, "delivered")["url"].removeprefix("s3://results/")
    cluster.run("fetch", run_id, "--raw", directory / "fetched")
    for name, content in read_files(directory / "fetched").items():
        assert bucket.objects.get(f"{prefix}/{name}") == content, name


@pytest.mark.parametrize("stored_content", [None, b"00\n"], ids=["lost", "changed"])
def test_last_file_of_a_command_model_is_confirmed(cluster, bucket, tmp_path, stored_content):
    damaged_keys = []

    def damage_object(request):
        if request.method != "PUT" or damaged_keys or "slice_00003/state/" not in request.key:
            return None
        damaged_keys.append(request.key)
        if stored_content:
            bucket.objects[request.key] = stored_content
        return 200, b""

    bucket.intercept_request = damage_object
    run_id = submit_counter_job(cluster, tmp_path)
    assert_bucket_has_fetched_files(cluster, bucket, run_id, tmp_path)
    assert damaged_keys


def test_routine_errors_fail_no_attempt(cluster, bucket, tmp_path):
    generator = random.Random(1)
    error = 503, b"<Error><Code>SlowDown</Code></Error>"
    bucket.intercept_request = lambda _: error if generator.random() < 0.03 else None
    job_path = write_job(tmp_path / "job.toml", steps=200, slices=200, deliver_to="archive")
    wait_for_delivery(cluster, cluster.submit(job_path), "delivered")
    assert sum_metric(cluster, "delivery_failures_total") == 0


def test_server_that_matches_only_unquoted_etags_gets_the_result(cluster, bucket, tmp_path):
    def match_unquoted_etag(request):
        etag = request.headers.get("If-Match")
        if etag and etag.startswith('"'):
            return 412, b""
        if etag:
            request.headers.replace_header("If-Match", f'"{etag}"')
        return None

    bucket.intercept_request = match_unquoted_etag
    keys = PACED_JOB | {"steps": 100, "slices": 10, "deliver_to": "archive"}
    wait_for_delivery(
        cluster, cluster.submit(write_job(tmp_path / "job.toml", **keys)), "delivered"
    )


def test_slow_completion_of_a_multipart_upload_is_awaited(cluster, bucket, tmp_path):
    def answer_multipart_request(request):
        key, _, query = request.key.partition("?")
        if request.method != "POST":
            return None
        if query == "uploads=":
            return 200, b"<UploadId>1</UploadId>"
        bucket.objects[key] = b"".join(
            bucket.objects.pop(f"{key}?partNumber={number}&{query}") for number in (1, 2)
        )
        return 200, b" " * 20 + b"<CompleteMultipartUploadResult/>"

    bucket.intercept_request = answer_multipart_request
    script = COUNTER_SCRIPT + "printf %17000000s . > sum_0.txt\n"
    run_id = submit_counter_job(cluster, tmp_path, script=script, steps=1, slices=1)
    assert_bucket_has_fetched_files(cluster, bucket, run_id, tmp_path)


def test_command_model_needs_conditional_writes(cluster, bucket, tmp_path):
    def ignore_conditions(request):
        del request.headers["If-Match"], request.headers["If-None-Match"]

    bucket.intercept_request = ignore_conditions
    delivery = wait_for_delivery(cluster, submit_counter_job(cluster, tmp_path), "retrying")
    assert "ignores If-Match" in delivery["error"]


def test_slice_of_another_run_is_not_confirmed(cluster, bucket, tmp_path):
    description = json.dumps({"sha256": "0" * 64}).encode()

    def add_description(request):
        if request.key.endswith("slice_00002/slice.json"):
            bucket.objects.setdefault(request.key, description)

    bucket.intercept_request = add_description
    delivery = wait_for_delivery(cluster, submit_counter_job(cluster, tmp_path), "retrying")
    assert "slice_00002/slice.json has another sha256" in delivery["error"]
    assert description in bucket.objects.values()


def test_restored_cluster_keeps_the_complete_files_of_its_original(cluster, bucket, tmp_path):
    cost = {"step_cost_us": 200_000, "mode": "sleep"}
    run_id = submit_counter_job(cluster, tmp_path, steps=16, slices=16, cost=cost)
    cluster.wait_for_slices(run_id, 1)
    cluster.run("hold", run_id)
    cluster.stop_nodes()
    restored = Cluster(shutil.copytree(cluster.directory, tmp_path / "backup"))
    cluster.start_nodes()
    cluster.run("release", run_id)
    wait_for_delivery(cluster, run_id, "delivered", 16)
    expected_objects = dict(bucket.objects)

    restored.recover()
    restored.start_nodes()
    try:
        assert restored.read_json("cancel", run_id)["state"] == "cancelled"
        wait_for_delivery(restored, run_id, "delivered")
    finally:
        restored.stop_nodes()
    assert bucket.objects == expected_objects


def test_delivery_resumes_when_a_merge_adds_slices(cluster, bucket, tmp_path):
    cost = {"step_cost_us": 200_000, "mode": "sleep"}
    run_id = submit_counter_job(cluster, tmp_path, steps=1000, slices=1000, cost=cost)
    cluster.wait_for_slices(run_id, 1)
    cluster.run("hold", run_id)
    cluster.stop_nodes()
    restored = Cluster(shutil.copytree(cluster.directory, tmp_path / "backup"))
    restored.recover()
    restored.start_nodes()
    try:
        restored.run("cancel", run_id)
        slice_count = wait_for_delivery(restored, run_id, "delivered")["slice_count"]
        restored.stop_nodes()
        for index in range(3):
            cluster.configure_node(index, stores={})
        cluster.start_nodes()
        cluster.run("release", run_id)
        cluster.wait_for_slices(run_id, slice_count + 2)
        cluster.stop_nodes()
        restored.recover("--merge", *map(cluster.get_data_directory, range(3)))
        restored.start_nodes()
        delivery = wait_for_delivery(restored, run_id, "delivered", slice_count + 2)
        assert delivery["slice_count"] == restored.get_status(run_id)["accepted_count"]
    finally:
        restored.stop_nodes()


def test_error_of_close_fails_a_delivery_and_a_fetch(start_cluster, tmp_path: Path):
    compile_library(tmp_path / "close.so", FAILING_CLOSE_SOURCE)
    store_directory = tmp_path / "quota/store"
    store_directory.mkdir(parents=True)
    cluster = start_cluster(3, environment={"LD_PRELOAD": tmp_path / "close.so"})
    configure_stores(cluster, archive={"directory": str(store_directory)})
    run_id = submit_counter_job(cluster, tmp_path)
    assert "quota exceeded" in wait_for_delivery(cluster, run_id, "retrying")["error"]
    cluster.run("wait", run_id)
    process = cluster.run("fetch", run_id, "--output", tmp_path / "quota/fetched", exit_code=None)
    assert process.returncode != 0
    assert "quota exceeded" in process.stderr
