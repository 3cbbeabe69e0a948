"""The delivery of a restored run whose original has stopped within an update of the metadata."""

import json

from support import faults
from support.harness import poll_until, wait_until, write_job
from support.memory_bucket import start_memory_bucket
from support.scenarios import assert_promise, known_issue
from support.stores import PACED_JOB, configure_stores, get_delivery


@known_issue("hang-429")
def test_restored_run_that_is_cancelled_is_delivered(start_cluster, tmp_path):
    with start_memory_bucket() as bucket:
        cluster = configure_stores(start_cluster(3), archive=bucket.store)

        def refuse_upload(request):
            is_refused = request.method == "PUT" and request.key.endswith("/.zmetadata")
            return (403, b"<Error><Code>QuotaExceeded</Code></Error>") if is_refused else None

        def read_attribute_count():
            texts = [text for key, text in list(bucket.objects.items()) if "zarr/.zattrs" in key]
            return json.loads(texts[0])["accepted_count"] if texts else 0

        bucket.intercept_request = refuse_upload
        run_id = cluster.submit(write_job(tmp_path / "job.toml", **PACED_JOB, deliver_to="archive"))
        cluster.wait_for_slices(run_id, 2)
        saved_count = cluster.read_json("hold", run_id)["accepted_count"]
        cluster.stop_nodes()
        backups = [faults.snapshot_disk(cluster, index) for index in range(3)]
        cluster.start_nodes()
        cluster.run("release", run_id)
        cluster.wait_for_slices(run_id, saved_count + 5)
        wait_until(lambda: read_attribute_count() >= saved_count + 5)
        cluster.stop_nodes()
        bucket.intercept_request = lambda _: None
        for index, backup in enumerate(backups):
            faults.restore_disk(cluster, index, backup)
        cluster.recover()
        cluster.start_nodes()
        cluster.run("cancel", run_id)
        is_delivered = poll_until(
            lambda: get_delivery(cluster, run_id).get("state") == "delivered", 10
        )
        assert_promise(is_delivered, get_delivery(cluster, run_id))
