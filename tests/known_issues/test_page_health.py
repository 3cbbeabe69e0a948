"""The status page's verdict."""

from api.browser import Browser
from support.harness import poll_until
from support.scenarios import SLEEPING_JOB, assert_promise, known_issue


@known_issue("promise-180")
def test_page_is_not_healthy_after_the_deadline_of_a_held_run(start_cluster, make_job):
    cluster = start_cluster(3)
    run_id = cluster.submit(make_job(**SLEEPING_JOB, name="overdue"))
    cluster.run("hold", run_id)
    cluster.run("update", run_id, "--deadline", "1s")
    with Browser() as browser:
        browser.open_page(f"{cluster.nodes[0]['api_url']}/#token={cluster.get_token()}")
        browser.wait_for_text("body", "overdue")
        has_warning = poll_until(lambda: browser.get_text("#health") != "Healthy", 8)
    assert_promise(has_warning, "the page says Healthy")
