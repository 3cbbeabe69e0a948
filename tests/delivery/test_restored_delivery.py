"""The delivery of a restored run whose original has announced slices that it never wrote."""

import json

from support.memory_bucket import start_memory_bucket
from support.restored_runs import cancel_restored_run
from support.stores import configure_stores, wait_for_delivery


def test_restored_run_that_is_cancelled_is_delivered(start_cluster, tmp_path):
    with start_memory_bucket() as bucket:
        cluster = configure_stores(start_cluster(3), archive=bucket.store)

        def refuse_upload(request):
            is_refused = request.method == "PUT" and not request.key.endswith("/.parareal")
            return (403, b"<Error><Code>QuotaExceeded</Code></Error>") if is_refused else None

        def read_announced_count():
            claims = [text for key, text in list(bucket.objects.items()) if ".parareal" in key]
            return json.loads(claims[0]).get("slice_count", 0) if claims else 0

        bucket.intercept_request = refuse_upload
        run_id, saved_count = cancel_restored_run(cluster, bucket, tmp_path, read_announced_count)
        assert wait_for_delivery(cluster, run_id, "delivered")["slice_count"] >= saved_count
        (text,) = (text for key, text in bucket.objects.items() if key.endswith(".zarr/.zattrs"))
        assert json.loads(text)["accepted_count"] == cluster.get_status(run_id)["accepted_count"]
