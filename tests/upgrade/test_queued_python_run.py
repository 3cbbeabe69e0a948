"""A continuation that 8fb0f03 queued gets no fingerprint, so only its model ID is compared."""

import json

from stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster
from support.harness import wait_until


def test_queued_continuation_starts_if_the_constructor_reads_a_data_file(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "8fb0f03.tar.xz", tmp_path)
    manifest = json.loads((RELEASE_DIRECTORY / "8fb0f03.json").read_text())
    runs = [run["status"] for run in manifest["runs"]]
    (data_path := tmp_path / "models/flux.txt").write_text("1")
    # An edit of the archived model would change its digest, so a hook opens the file.
    (tmp_path / "sitecustomize.py").write_text(f"""
import ctypes, sys

def open_data_file(frame, event, _):
    if event == "call" and frame.f_code.co_name == "__init__":
        if frame.f_code.co_filename.endswith(".model.py"):
            ctypes.CDLL(None).open(b"{data_path}", 0)

sys.setprofile(open_data_file)
""")
    with start_stored_cluster(tmp_path) as cluster:
        cluster.stop_nodes()
        cluster.environment["PYTHONPATH"] = tmp_path
        cluster.start_nodes()
        run_id = next(run["run_id"] for run in runs if run["name"] == "continued-python-queued")

        def get_decided_status():
            status = cluster.get_status(run_id)
            is_refused = "flux.txt" in str(status)
            return (status.get("state") in ("complete", "failed") or is_refused) and status

        status = wait_until(get_decided_status)
        assert status["state"] == "complete", status
