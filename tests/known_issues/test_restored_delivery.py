"""The delivery of a restored run whose original has stopped within an update of the metadata."""

import json

from support.harness import poll_until
from support.memory_bucket import start_memory_bucket
from support.restored_runs import cancel_restored_run
from support.scenarios import assert_promise, known_issue
from support.stores import configure_stores, get_delivery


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
        run_id, _ = cancel_restored_run(cluster, bucket, tmp_path, read_attribute_count)
        is_delivered = poll_until(
            lambda: get_delivery(cluster, run_id).get("state") == "delivered", 10
        )
        assert_promise(is_delivered, get_delivery(cluster, run_id))
