"""The same operations through the command line and through the Python package."""

import warnings
from pathlib import Path
from typing import Any

import parareal
from night_benchmark.client import Client, CommandError
from night_benchmark.jobs import format_table

Job = dict[str, Any]


class CommandClient:
    def __init__(self, command: Client, directory: Path) -> None:
        self.command = command
        self.directory = directory

    def submit_runs(self, job: Job) -> list[str]:
        path = self.directory / "job.toml"
        path.write_text(format_table(job, []))
        return [status["run_id"] for status in self.command.call("submit", path)]

    def wait_until_complete(self, run_id: str) -> None:
        (status,) = self.command.call("wait", run_id)
        if status["state"] != "complete":
            raise CommandError(f"run {run_id} ended with {status}")

    def get_state(self, run_id: str) -> str:
        return str(self.command.call("status", run_id)[0]["state"])

    def fetch_netcdf(self, run_id: str, *options: str) -> None:
        self.command.call("fetch", run_id, "--output", self.directory / "result.nc", *options)

    def fetch_top_levels(self, run_id: str, variable: str) -> None:
        self.fetch_netcdf(run_id, "--region", "depth_index=0:2", "--variables", variable)

    def fetch_chain(self, run_id: str) -> None:
        self.fetch_netcdf(run_id, "--chain")


class PythonClient:
    def __init__(self, command: Client, directory: Path) -> None:
        warnings.simplefilter("ignore", parareal.SubmissionWarning)
        self.client = parareal.Client(command.config_path, executable=command.executable)
        self.directory = directory

    def submit_runs(self, job: Job) -> list[str]:
        return [run.run_id for run in self.client.submit_ensemble(job)]

    def wait_until_complete(self, run_id: str) -> None:
        self.client.get_run(run_id).wait_until_complete()

    def get_state(self, run_id: str) -> str:
        return self.client.get_run(run_id).get_status().state

    def fetch_netcdf(self, run_id: str, **options: Any) -> None:
        self.client.get_run(run_id).open_dataset(self.directory / "result.nc", **options).close()

    def fetch_top_levels(self, run_id: str, variable: str) -> None:
        self.fetch_netcdf(run_id, region={"depth_index": (0, 2)}, variables=[variable])

    def fetch_chain(self, run_id: str) -> None:
        self.fetch_netcdf(run_id, chain=True)
