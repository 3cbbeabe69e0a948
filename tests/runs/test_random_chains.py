"""Each link of a random chain is refused by name, or within its bound of one serial solve."""

import random
import shutil

import parareal
import pytest
from support.harness import BINARY_DIRECTORY, SMALL_JOB, compute_distance, read_state

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")

MODEL = SMALL_JOB["model"] | {"start_date": "2021-03-01"}
LINK_COUNT = 8
SOURCES = ["run", "slice", "file", "http", "http slice", "queued http"]
NEUTRAL_OVERRIDES = [{}, {"dt_s": 600}, {"seed": 0}, {"time_offset_s": 0}]
# Each would change the chain's solution, and has a word of the expected refusal.
INVALID_OVERRIDES = [
    ({"start_date": "2021-09-01"}, "clock"),
    ({"time_offset_s": 86400}, "clock"),
    ({"dx_m": 12345}, "grid"),
]


class Chain:
    def __init__(self, cluster, directory, seed):
        self.cluster = cluster
        self.client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
        self.directory = directory
        self.random = random.Random(seed)
        self.job = job = self.draw_job()
        self.slice_index = 0
        self.step_index = job["steps"]
        self.run_id = self.client.submit_job(job).run_id

    def draw_job(self):
        return SMALL_JOB | {
            "steps": self.random.randint(100, 3000),
            "slices": self.random.randint(1, 16),
            "tolerance": self.random.choice([0, 1e-5, 1e-2]),
            "model": MODEL,
        }

    def fetch_final_state(self):
        self.cluster.run("wait", self.run_id)
        options = ["--step", self.step_index, "--raw", self.directory / self.run_id]
        return self.cluster.read_json("fetch", self.run_id, *options)

    def submit_link(self, job, source):
        """Returns the run ID, or raises RefusedError."""
        if source == "run":
            return self.client.submit_job(job | {"continue_from": self.run_id}).run_id
        if "http" in source:
            return self.post_link(job, source)
        self.cluster.run("wait", self.run_id)
        if source == "slice":
            table = {"run": self.run_id, "slice": self.slice_index}
        else:
            path = self.directory / "restart.nc"
            self.client.get_run(self.run_id).fetch_restart(path, slice_index=self.slice_index)
            table = {"path": shutil.copyfile(path, self.directory / "copy.nc")}
        return self.client.submit_job(job | {"continue_from": table}).run_id

    def post_link(self, job, source):
        is_queued = source == "queued http"
        keys = {"predecessor_run_id": self.run_id, "first_step": self.step_index}
        if source == "http slice":
            self.cluster.run("wait", self.run_id)
            keys["predecessor_slice"] = self.slice_index
        elif not is_queued:
            state = self.cluster.upload_array(
                read_state(self.directory / self.fetch_final_state()["path"])
            )
            keys["model"] = job["model"] | {"inputs": {"initial_state": state}}
        response = self.cluster.post_job(job | keys | {"awaits_predecessor": is_queued})
        if response.status == 400:
            raise parareal.RefusedError(response.body["error"]["message"])
        return response.body["run_id"]

    def add_link(self):
        job, source = self.draw_job(), self.random.choice(SOURCES)
        if source in ("slice", "file", "http slice"):
            step_count, slice_count = self.job["steps"], self.job["slices"]
            self.slice_index = self.random.randrange(slice_count)
            self.step_index += step_count * (self.slice_index + 1) // slice_count - step_count
        self.job = job
        overrides, expected_message = self.random.choice(INVALID_OVERRIDES)
        with pytest.raises(parareal.RefusedError, match=expected_message):
            self.submit_link(job | {"model": MODEL | overrides}, source)
        job["model"] = MODEL | self.random.choice(NEUTRAL_OVERRIDES)
        predecessor_id, self.run_id = self.run_id, self.submit_link(job, source)
        self.step_index += job["steps"]
        if self.random.random() < 0.3:
            self.cluster.wait_for_state(self.run_id, "running", "complete")
            self.cluster.run("delete", predecessor_id)


@pytest.mark.parametrize("seed", range(4))
def test_chain_is_within_its_bound_of_one_serial_solve(cluster, make_job, tmp_path, seed):
    chain = Chain(cluster, tmp_path, seed)
    errors = []
    for _ in range(LINK_COUNT // 2):
        chain.add_link()
        chain.add_link()  # Its predecessor may still be active.
        actual = chain.fetch_final_state()
        options = ["--step", chain.step_index, "--raw", tmp_path / f"serial-{chain.step_index}"]
        job_path = make_job(steps=chain.step_index, model=MODEL)
        expected = cluster.read_json("serial", job_path, *options)
        errors.append(compute_distance(tmp_path / actual["path"], tmp_path / expected["path"]))
        assert errors[-1] <= actual["error_bound"] <= (LINK_COUNT + 1) * 1e-2
    assert max(errors) > 0
