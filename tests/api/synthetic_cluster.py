"""A server of the status page with generated data, for sizes and states that a test cannot run."""

import array
import json
import mimetypes
import random
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from openapi_document import REPOSITORY

TOKEN = "synthetic+token"
GRID_SIZE = 200
LAND_WIDTH = 20
PHASES = ("solving", "solving", "solving", "queued", "correcting", "waiting_for_predecessor")


def make_node(index, api_url, generator):
    return {
        "name": f"node-{index}",
        "api_url": api_url,
        "address": f"node-{index}.example:7400",
        "failure_domain": f"rack-{index % 16}",
        "alive": index % 100 != 99,
        "mode": "draining" if index == 7 else "active",
        "mode_version": 1,
        "solve_slots": 1,
        "free_disk_bytes": 80 * 10**9,
        "models": ["ocean-heat@1"],
        "load": generator.betavariate(6, 1),
    }


def make_run(index, slice_count, generator):
    now_ms = int(time.time() * 1000)
    state = {3: "complete", 13: "complete", 17: "failed", 19: "cancelled"}.get(
        index % 20, "running"
    )
    accepted_count = (
        slice_count if state == "complete" else generator.randrange(8, slice_count - 64)
    )
    run = {
        "run_id": f"{index:016x}",
        "name": f"basin-{index}",
        "owner": f"analyst-{index % 7}",
        "priority": "urgent" if index % 50 == 4 else "normal",
        "state": state,
        "submitted_at_ms": now_ms - 7_200_000,
        "slice_count": slice_count,
        "step_count": 200_000,
        "tolerance": 1e-3,
        "problem_sha256": "0" * 64,
        "record_holders": ["node-0"],
        "accepted_count": accepted_count,
        "error_bound": 9e-4 * accepted_count / slice_count,
        "work_ratio": generator.uniform(1.8, 3),
        "degraded_slice_count": 0,
    }
    if state == "running":
        run["expected_finish_at_ms"] = now_ms + 14_400_000 * (slice_count - accepted_count) // 512
    else:
        run["finished_at_ms"] = now_ms - 1000 * index
    if state == "failed":
        run["error"] = {"code": "model_failure", "message": "advance_fine returned status 1"}
    return run


def make_slice(index, slice_count):
    return {
        "slice_index": index,
        "sha256": f"{index + 1:064x}",
        **dict.fromkeys(("start_sha256", "predecessor_sha256"), f"{index:064x}"),
        **{key: [] for key in ("holders", "holder_urls", "start_holders", "start_holder_urls")},
        **dict.fromkeys(("size_bytes", "jump", "work", "saved_at_ms"), 0),
        "error_bound": 9e-4 * (index + 1) / slice_count,
        "fine_solve_count": 1 + index * 7 % 11 // 4,
    }


def make_activity(first_index):
    return [
        {
            "slice_index": first_index + offset,
            "node": f"node-{offset}",
            "phase": PHASES[offset * 5 % 7 % len(PHASES)],
            "consumed_input_count": 5 - offset // 13,
            "fine_solve_count": 1,
        }
        for offset in range(64)
    ]


def make_surface(boundary_index):
    """Land in the west, and a temperature that falls northwards and rises by 0.01 per slice."""
    return array.array(
        "d",
        (
            0 if x < LAND_WIDTH else 30 + boundary_index / 100 - y / 10
            for y in range(GRID_SIZE)
            for x in range(GRID_SIZE)
        ),
    ).tobytes()


class SyntheticCluster(ThreadingHTTPServer):
    """Tests may change `nodes`, `runs` and `is_available` while it serves."""

    request_queue_size = 64

    def __init__(self, node_count, run_count, slice_count=512):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        generator = random.Random(1)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.nodes = [
            make_node(index, f"{self.url}down/{index}", generator) for index in range(node_count)
        ]
        self.runs = [make_run(index, slice_count, generator) for index in range(run_count)]
        self.is_available = True
        self.ensembles = []
        self.data_set_list = {"data_sets": []}
        self.reference_count = 1  # Of each draining node.
        self.targets = []  # Of all API requests.
        self.make_surface = make_surface

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,)).start()
        return self

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def list_runs(self, query: dict[str, str]) -> dict[str, object]:
        runs = [
            run
            for run in self.runs
            if run["state"] in query.get("state", run["state"]).split(",")
            and not ("active" in query and "finished_at_ms" in run)
        ]
        if query.get("order") == "newest":
            runs.reverse()
        limit = int(query.get("limit", len(runs)))
        state_counts = Counter(run["state"] for run in runs)
        page = {"runs": runs[:limit], "run_count": len(runs), "state_counts": state_counts}
        return page | ({"next_cursor": "unused"} if limit < len(runs) else {})

    def answer_request(self, target):
        """Returns bytes, a JSON document, or None for an unknown run."""
        self.targets.append(target)
        url = urlsplit(target)
        segments = url.path.split("/")[2:]
        if segments == ["cluster"]:
            return {"answering_node": "node-0", "nodes": self.nodes}
        if segments == ["health"]:
            return {"status": "ok"}
        if segments == ["data-sets"]:
            return self.data_set_list
        if segments == ["ensembles"]:
            return {"ensembles": self.ensembles}
        if segments[0] == "nodes":
            count = self.reference_count
            return {"name": segments[1], "safe_to_stop": count == 0, "reference_count": count}
        if segments == ["runs"]:
            return self.list_runs(dict(parse_qsl(url.query)))
        run = next((run for run in self.runs if run["run_id"] == segments[1]), None)
        if run is None:
            return None
        slice_count, accepted_count = run["slice_count"], run["accepted_count"]
        if segments[2:3] == ["blobs"]:
            return self.make_surface(int(segments[3], 16))
        if segments[2:] == ["slices"]:
            indexes = range(int(dict(parse_qsl(url.query))["from"]), accepted_count)
            slices = [make_slice(index, slice_count) for index in indexes]
            return {key: run[key] for key in ("state", "slice_count", "accepted_count")} | {
                "slices": slices
            }
        model = {"name": "ocean-heat", "dt_s": 600, "start_date": "2024-02-27 12:00:00"}
        return {
            "job": {"steps": 200_000, "slices": slice_count, "model": model},
            "scheme": {
                "method": "single-sweep",
                "solvers": {"chain": "multirate", "fine": "fine"},
                "reason": "it is predicted to end the run soonest",
            },
            "state_shape": [50, GRID_SIZE, GRID_SIZE],
            "state_units": "degC",
            "error_budgets": [
                1e-4 + 9e-4 * (index + 1) / slice_count for index in range(slice_count)
            ],
            "activity": make_activity(accepted_count),
        } | run


class RequestHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path.startswith("/down/"):
            self.send_error(502)
        elif not self.path.startswith("/v1/"):
            file_name = urlsplit(self.path).path.split("/")[-1] or "index.html"
            path = REPOSITORY / "src/api/status_page" / file_name
            self.send_content(200, mimetypes.guess_type(path)[0], path.read_bytes())
        elif self.headers["Authorization"] != f"Bearer {TOKEN}":
            self.send_json(401, {"error": {"code": "unauthenticated", "message": "wrong token"}})
        elif not self.server.is_available:
            self.send_json(503, {"error": {"code": "unavailable", "message": "no majority"}})
        elif (answer := self.server.answer_request(self.path)) is None:
            self.send_json(404, {"error": {"code": "not_found", "message": "unknown run"}})
        elif isinstance(answer, bytes):
            self.send_content(200, "application/octet-stream", answer)
        else:
            self.send_json(200, answer)

    def send_json(self, status, document):
        self.send_content(status, "application/json", json.dumps(document).encode())

    def send_content(self, status, content_type, content):
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *arguments):
        pass
