"""The entry point: a connection to one cluster."""

import json
import os
import secrets
import uuid
from collections.abc import Iterable, Mapping
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, urlencode

from parareal._arrays import store_input_arrays
from parareal._certificates import has_provisional_problem
from parareal._config import read_config
from parareal._executable import Executable, get_executable_name
from parareal._jobs import names_plugin, needs_executable, normalize_job, open_job_file
from parareal._transport import Transport
from parareal._warnings import warn_caller
from parareal.ensemble import Ensemble, list_member_runs, read_ensemble_status
from parareal.errors import ClusterUnavailableError, RefusedError, SubmissionWarning
from parareal.records import DataSet, Demand, EnsembleStatus, RunStatus, Token, TokenRole
from parareal.run import Run, format_states

if TYPE_CHECKING:
    import xarray

# A submission waits for its model to be created, for up to 120 s, possibly behind others.
_VALIDATION_TIMEOUT_S = 280.0
_PAGE_SIZE = 1000


class Client:
    """Submits and finds runs, and fails over between the cluster's nodes. Thread-safe."""

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        *,
        retry_timeout_s: float = 120,
        executable: str | os.PathLike[str] | None = None,
    ) -> None:
        """Reads the configuration, and contacts no node yet.

        Args:
            config: The client configuration file. Default: $PARAREAL_CONFIG.
            retry_timeout_s: How long a request is retried while no node answers. The executable
                retries for at most 1,000,000 s.
            executable: The `parareal` program, for job files and NetCDF. Default:
                $PARAREAL_EXECUTABLE, or else `parareal` on PATH.
        """
        client_config = read_config(config)
        self._transport = Transport(client_config, retry_timeout_s)
        self._executable = Executable(
            get_executable_name(executable),
            client_config.path,
            retry_timeout_s,
        )

    def submit_job(
        self, job: Mapping[str, object] | str | os.PathLike[str], *, request_id: str | None = None
    ) -> Run:
        """Returns once the cluster has stored the job durably.

        Args:
            job: A job file, or a mapping with the same keys. Paths in a mapping are relative to
                the working directory, and a value of None omits its key. A date, a Run and, in
                model.inputs, a DataArray stand for their text, ID and file.
            request_id: The same job with the same ID is the same run, so a restarted workflow
                does not submit twice. Another job with that ID is refused.
        """
        (answer,) = self._submit_runs(job, request_id, allows_ensemble=False)
        return self._create_run(answer)

    def submit_ensemble(
        self, job: Mapping[str, object] | str | os.PathLike[str], *, request_id: str | None = None
    ) -> Ensemble:
        """Returns the job's `ensemble`, which is also the list of its members' runs.

        The arguments are those of `submit_job`. Nothing is submitted if a member is invalid. After
        any other error, a call with the same `request_id` submits only the missing members.
        """
        answers = self._submit_runs(job, request_id, allows_ensemble=True)
        ensemble_id = answers[0].get("ensemble", {}).get("ensemble_id")
        runs = map(self._create_run, answers)
        return Ensemble(ensemble_id, runs, self._transport, self._executable)

    def get_ensemble(self, name_or_id: str) -> Ensemble:
        """Returns a handle. A name that several ensembles have is refused."""
        status = read_ensemble_status(self._transport, name_or_id)
        runs = list_member_runs(status, self.get_run)
        return Ensemble(status.ensemble_id, runs, self._transport, self._executable)

    def open_ensemble(
        self, name_or_id: str, path: str | os.PathLike[str], **options: Any
    ) -> "xarray.Dataset":
        """Calls `Ensemble.open_dataset`: one dataset with the dimension `member`."""
        return self.get_ensemble(name_or_id).open_dataset(path, **options)

    def list_ensembles(self) -> list[EnsembleStatus]:
        """Returns all ensembles, oldest first, without their members."""
        ensembles = self._transport.request_json("GET", "/v1/ensembles")["ensembles"]
        return [EnsembleStatus.parse_json(ensemble) for ensemble in ensembles]

    def get_run(self, run_id: str) -> Run:
        """Returns a handle. An unknown `run_id` is refused when the handle is first used."""
        return Run(run_id, self._transport, self._executable)

    def list_runs(
        self,
        *,
        id_prefix: str | None = None,
        name: str | None = None,
        owner: str | None = None,
        state: str | Iterable[str] | None = None,
        ensemble: str | None = None,
        limit: int | None = None,
        newest_first: bool = False,
    ) -> list[RunStatus]:
        """Returns the runs that are not deleted and match every given filter, oldest first.

        Args:
            id_prefix: The first digits of the run ID.
            name: A pattern with the shell's `*`, `?` and `[]`.
            owner: The job's owner.
            state: One state, or several of which any may match.
            ensemble: An ensemble's ID or name.
            limit: The most runs to return.
            newest_first: Reverses the order.
        """
        filters = {
            "id_prefix": id_prefix,
            "name": name,
            "owner": owner,
            "state": None if state is None else format_states(state),
            "ensemble": ensemble,
            "order": "newest" if newest_first else None,
        }
        query = {key: value for key, value in filters.items() if value is not None}
        runs: list[RunStatus] = []
        while limit is None or len(runs) < limit:
            query["limit"] = str(
                _PAGE_SIZE if limit is None else min(_PAGE_SIZE, limit - len(runs))
            )
            page = self._transport.request_json(
                "GET", f"/v1/runs?{urlencode(query, quote_via=quote)}"
            )
            runs += map(RunStatus.parse_json, page["runs"])
            if "next_cursor" not in page:
                break
            query["cursor"] = page["next_cursor"]
        return runs

    def get_demand(self, *, deadline: datetime | None = None) -> Demand:
        """Returns the solve slots that the queue can use, or that it needs to end by `deadline`."""
        query = f"?deadline_at_ms={round(1000 * deadline.timestamp())}" if deadline else ""
        return Demand.parse_json(self._transport.request_json("GET", f"/v1/cluster/demand{query}"))

    def import_inputs(
        self,
        job: Mapping[str, object] | str | os.PathLike[str],
        *,
        name: str,
        copies: int | None = None,
    ) -> DataSet:
        """Converts and stores the job's input files, for jobs with model.inputs.data_set = `name`.

        Repeating the call resumes an interrupted import, and repairs a damaged data set.

        Args:
            job: As in `submit_job`. It needs only the table `model`.
            name: Of the data set.
            copies: Of each part, on storage nodes. Default: most of those, from 3 to 9.
        """
        with open_job_file(job) as path:
            options = {"name": name, "copies": copies}
            (status,) = self._executable.run_command("input import", str(path), options)
        return DataSet.parse_json(status)

    def list_data_sets(self) -> list[DataSet]:
        """Returns all data sets, oldest first."""
        data_sets = self._transport.request_json("GET", "/v1/data-sets")["data_sets"]
        return [DataSet.parse_json(data_set) for data_set in data_sets]

    def delete_data_set(self, name: str) -> None:
        """Deletes the data set with this name or ID. It is refused while a run needs it."""
        # A delayed request for the name could delete a data set that is imported later.
        status = self._transport.request_json("GET", f"/v1/data-sets/{quote(name, safe='')}")
        self._transport.request_json("DELETE", f"/v1/data-sets/{status['data_set_id']}")

    def issue_token(
        self, name: str, *, owner: str | None = None, role: TokenRole = "analyst"
    ) -> str:
        """Returns the content of a new token file. This and the next two methods need an operator.

        Args:
            name: Of the token.
            owner: Of the runs and data sets that it creates and may change. Default: `name`.
            role: A viewer only reads, and an operator may change everything.
        """
        # With the client's secret, a repetition on another node finds the same token.
        body = {"name": name, "owner": owner or name, "role": role, "secret": secrets.token_hex(32)}
        answer = self._transport.request_json("POST", "/v1/tokens", json.dumps(body).encode())
        return str(answer["token"])

    def list_tokens(self) -> list[Token]:
        """Returns the named tokens that are not revoked, oldest first."""
        tokens = self._transport.request_json("GET", "/v1/tokens")["tokens"]
        return [Token.parse_json(token) for token in tokens]

    def revoke_token(self, name: str) -> None:
        """Returns once no node accepts the token with this name or ID any more."""
        # A delayed request for the name could revoke a token that is issued later.
        token = self._transport.request_json("GET", f"/v1/tokens/{quote(name, safe='')}")
        self._transport.request_json("DELETE", f"/v1/tokens/{token['token_id']}")

    def _submit_runs(
        self,
        job: Mapping[str, object] | str | os.PathLike[str],
        request_id: str | None,
        allows_ensemble: bool,
    ) -> list[dict[str, Any]]:
        if request_id == "":
            raise RefusedError("request_id is empty; expected None or a non-empty string")
        if isinstance(job, Mapping):
            with store_input_arrays(job) as file_job:
                return self._submit_mapping(normalize_job(file_job), request_id, allows_ensemble)
        return self._submit_file(job, request_id, allows_ensemble)

    def _create_run(self, answer: Mapping[str, Any]) -> Run:
        return Run(
            answer["run_id"],
            self._transport,
            self._executable,
            None if has_provisional_problem(answer) else answer.get("problem_sha256"),
        )

    def _submit_file(
        self,
        path: str | os.PathLike[str],
        request_id: str | None,
        allows_ensemble: bool,
        is_temporary: bool = False,
    ) -> list[dict[str, Any]]:
        # Without an ID, the executable draws one whose voters are up.
        options = {"request-id": request_id, "no-ensemble": not allows_ensemble}
        return self._executable.run_command(
            "submit", str(Path(path).absolute()), options, is_temporary_job=is_temporary
        )

    def _has_dead_node(self) -> bool:
        nodes = self._transport.request_json("GET", "/v1/cluster")["nodes"]
        return any(not node["alive"] and node["mode"] != "removed" for node in nodes)

    def _submit_mapping(
        self, job: dict[str, Any], request_id: str | None, allows_ensemble: bool
    ) -> list[dict[str, Any]]:
        if needs_executable(job) or (
            self._executable.is_installed()
            and (names_plugin(job) or (request_id is None and self._has_dead_node()))
        ):
            with open_job_file(job) as path:
                return self._submit_file(path, request_id, allows_ensemble, is_temporary=True)
        request_id = request_id or str(uuid.uuid4())
        body = json.dumps({"request_id": request_id, "job": job}).encode()
        try:
            answer = self._transport.request_json(
                "POST", "/v1/runs", body, extra_timeout_s=_VALIDATION_TIMEOUT_S
            )
        except ClusterUnavailableError as error:
            raise ClusterUnavailableError(
                f"{error}; to retry without a duplicate run, give request_id={request_id!r}"
            ) from error
        for message in answer.get("warnings", []):
            warn_caller(message, SubmissionWarning)
        return [answer]
