"""The continuations of a run follow its retry's default request ID, so no other job may have it."""

from support.harness import SLOW_JOB, SMALL_JOB, Cluster


def test_default_request_id_of_a_retry_is_reserved(cluster: Cluster) -> None:
    run_ids = [cluster.submit_by_http(SMALL_JOB | SLOW_JOB) for _ in range(2)]
    cluster.run("cancel", *run_ids)
    request_id = f"retry/{run_ids[0]}"
    for response in (
        cluster.post_job(SMALL_JOB, request_id),
        cluster.send_request(0, "POST", f"/v1/runs/{run_ids[1]}/retry", {"request_id": request_id}),
    ):
        assert response.status == 400
        assert "is reserved" in response.body["error"]["message"]
    cluster.run("cancel", cluster.read_json("retry", run_ids[0])["run_id"])
