"""A run of a slab model whose files a test changes halfway."""

from support.harness import read_state, wait_until
from support.model_builders import SLAB_JOB, write_slab_python_model

HEARTBEAT_OPTIONS = ("--heartbeat-interval-ms", 250)
# The second half of SLAB_JOB waits while the file "paused" exists beside the model directory.
PYTHON_HEADER = """
def wait_until_resumed(step_index):
    while step_index >= 4 and os.path.exists(PAUSE_PATH):
        open(PAUSE_PATH + ".reached", "w").close()
        time.sleep(0.01)
"""


def write_flux_model(directory, flux="self.flux", header="", first_step_index=4, **options):
    """The expression `flux` applies from `first_step_index` on, by default after the probe."""
    step_body = (
        f"wait_until_resumed(step_index); heat += {flux} if step_index >= {first_step_index} else 1"
    )
    header += f'\nPAUSE_PATH = "{directory.parent}/paused"'
    write_slab_python_model(directory, step_body, header=header + PYTHON_HEADER, **options)


class PausedRun:
    """The model's flux is 1 at submission. The run pauses after half of its slices."""

    def __init__(self, start_cluster, environment, directory):
        self._pause_path = directory / "paused"
        self._pause_path.touch()
        self.cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=environment)
        self._run_id = self.cluster.submit_by_http(SLAB_JOB | {"slices": 8})
        self.cluster.wait_for_slices(self._run_id, 4)
        wait_until(self._pause_path.with_suffix(".reached").exists)

    def finish_run(self):
        """Resumes the run. Returns its error message, if any, and the heat of its saved slices."""
        self._pause_path.unlink()
        self.cluster.start_nodes()
        status = self.cluster.wait_for_state(self._run_id, "complete", "failed")
        raw_directory = self._pause_path.with_name("raw")
        self.cluster.run("fetch", self._run_id, "--partial", "--raw", raw_directory)
        values = [read_state(path)[0] for path in sorted(raw_directory.glob("*.f64"))]
        return status["state"] == "failed" and status["error"]["message"], values

    def assert_failure(self, cause):
        message, values = self.finish_run()
        assert values == [1, 2, 3, 4], values
        assert cause in message, message

    def assert_completion(self):
        message, values = self.finish_run()
        assert not message, message
        assert values == [1, 2, 3, 4, 5, 6, 7, 8], values
