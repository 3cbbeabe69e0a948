"""Typed forms of the API's answers."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, Literal, Self

RunState = Literal["queued", "running", "complete", "failed", "cancelled", "unavailable"]
Priority = Literal["low", "normal", "urgent"]
FINAL_STATES = ("complete", "failed", "cancelled")
TokenRole = Literal["viewer", "analyst", "operator"]


def _parse_time(unix_time_ms: int | None) -> datetime | None:
    return None if unix_time_ms is None else datetime.fromtimestamp(unix_time_ms / 1000, UTC)


@dataclass(frozen=True, slots=True)
class Delivery:
    """What the store of a job's `deliver_to` has of its run."""

    deliver_to: str
    state: Literal["pending", "retrying", "delivered"]
    slice_count: int
    size_bytes: int
    url: str | None
    """The path or s3:// URL of the Zarr data set, once that has a slice."""
    error: str | None
    delivered_at: datetime | None

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            deliver_to=document["deliver_to"],
            state=document["state"],
            slice_count=document["slice_count"],
            size_bytes=document["size_bytes"],
            url=document.get("url"),
            error=document.get("error"),
            delivered_at=_parse_time(document.get("delivered_at_ms")),
        )


@dataclass(frozen=True, slots=True)
class EnsembleMember:
    """A run's position in an ensemble."""

    ensemble_id: str
    name: str
    """Of the ensemble."""
    member_index: int
    settings: Mapping[str, Any] = field(hash=False)
    """The member's entries of `ensemble.values` and its perturbation, by dotted key."""

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            ensemble_id=document["ensemble_id"],
            name=document["name"],
            member_index=document["member_index"],
            settings=document.get("settings", {}),
        )


@dataclass(frozen=True, slots=True)
class RunStatus:
    """A run at one moment. In the state "unavailable", only `run_id` is meaningful."""

    run_id: str
    name: str
    owner: str
    state: RunState
    slice_count: int
    accepted_count: int
    """The slices that are saved together with all to their left."""
    error_bound: float
    """The largest certified bound of those slices in the max norm, with any inherited error."""
    work_ratio: float
    submitted_at: datetime | None
    expected_finish_at: datetime | None
    finished_at: datetime | None
    error_code: str | None
    error_message: str | None
    delivery: Delivery | None = None
    thinned: bool = False
    """Whether all states that the job's keep_every_slices omits are released."""
    priority: Priority = "normal"
    retention_days: float | None = None
    deadline: datetime | None = None
    slack_s: float | None = None
    """From the expected or actual finish until `deadline`; negative if that is missed."""
    is_deadline_accepted: bool | None = None
    """False if `deadline` was infeasible when it was set."""
    is_held: bool = False
    """The state of a held run is "queued"."""
    retried_run_id: str | None = None
    reused_slice_count: int = 0
    ensemble: EnsembleMember | None = None
    queue_position: int | None = None
    """Of a queued run, from 1."""

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        error = document.get("error", {})
        return cls(
            run_id=document["run_id"],
            name=document.get("name", ""),
            owner=document.get("owner", ""),
            state=document["state"],
            slice_count=document.get("slice_count", 0),
            accepted_count=document.get("accepted_count", 0),
            error_bound=document.get("error_bound", float("inf")),
            work_ratio=document.get("work_ratio", 0.0),
            submitted_at=_parse_time(document.get("submitted_at_ms")),
            expected_finish_at=_parse_time(document.get("expected_finish_at_ms")),
            finished_at=_parse_time(document.get("finished_at_ms")),
            error_code=error.get("code"),
            error_message=error.get("message"),
            delivery=Delivery.parse_json(document["delivery"]) if "delivery" in document else None,
            thinned=document.get("thinned", False),
            priority=document.get("priority", "normal"),
            retention_days=document.get("retention_days"),
            deadline=_parse_time(document.get("deadline_at_ms")),
            slack_s=document.get("slack_s"),
            is_deadline_accepted=document.get("deadline_accepted"),
            is_held=document.get("held", False),
            retried_run_id=document.get("retried_run_id"),
            reused_slice_count=document.get("reused_slice_count", 0),
            ensemble=(
                EnsembleMember.parse_json(document["ensemble"]) if "ensemble" in document else None
            ),
            queue_position=document.get("queue_position"),
        )


@dataclass(frozen=True, slots=True)
class EnsembleStatus:
    """An ensemble at one moment."""

    ensemble_id: str
    name: str
    owner: str
    state: RunState | Literal["incomplete"]
    """Active while any member is. "incomplete" if all members that have runs are complete."""
    member_count: int
    state_counts: Mapping[str, int] = field(hash=False)
    """Of the members. One that has no run counts as "missing"."""
    members: tuple[RunStatus, ...]
    """The latest run of each member. Empty in `Client.list_ensembles`."""

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            ensemble_id=document["ensemble_id"],
            name=document["name"],
            owner=document["owner"],
            state=document["state"],
            member_count=document["member_count"],
            state_counts=document["state_counts"],
            members=tuple(map(RunStatus.parse_json, document.get("members", ()))),
        )


@dataclass(frozen=True, slots=True)
class Demand:
    """The solve slots that the queue can use."""

    demand_slots: int
    compute_demand_slots: int
    """The part of them that the storage nodes do not provide."""
    solve_slots: int
    """Those of all live nodes."""
    max_slots_per_solve: int
    """Some node needs at least this many slots."""
    active_run_count: int
    meets_deadline: bool | None

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            demand_slots=document["demand_slots"],
            compute_demand_slots=document["compute_demand_slots"],
            solve_slots=document["solve_slots"],
            max_slots_per_solve=document["max_slots_per_solve"],
            active_run_count=document["active_run_count"],
            meets_deadline=document.get("meets_deadline"),
        )


@dataclass(frozen=True, slots=True)
class AcceptedSlice:
    """A slice whose end state is certified and fsynced on two machines."""

    slice_index: int
    sha256: str
    """The digest of the end state's bytes."""
    error_bound: float
    holders: tuple[str, ...]
    holder_urls: tuple[str, ...]
    released: bool = False
    """Whether the job's keep_every_slices had released the end state when the slice was listed."""
    size_bytes: int = 0
    """Of the end state."""

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            slice_index=document["slice_index"],
            sha256=document["sha256"],
            error_bound=document["error_bound"],
            holders=tuple(document["holders"]),
            holder_urls=tuple(document["holder_urls"]),
            released=document.get("released", False),
            size_bytes=document.get("size_bytes", 0),
        )


@dataclass(frozen=True, slots=True)
class DataSet:
    """Imported inputs. If their record cannot be read, only the ID and the state are set."""

    data_set_id: str
    name: str
    owner: str
    state: Literal["incomplete", "complete", "unavailable", "damaged", "lost"]
    copies: int
    size_bytes: int
    """Of one copy."""
    degraded_blob_count: int
    run_ids: tuple[str, ...]
    """The runs that need the data set."""
    created_at: datetime | None

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            data_set_id=document["data_set_id"],
            name=document.get("name", ""),
            owner=document.get("owner", ""),
            state=document["state"],
            copies=document.get("copies", 0),
            size_bytes=document.get("size_bytes", 0),
            degraded_blob_count=document.get("degraded_blob_count", 0),
            run_ids=tuple(document.get("run_ids", ())),
            created_at=_parse_time(document.get("created_at_ms")),
        )


@dataclass(frozen=True, slots=True)
class Token:
    """A named token, without its secret."""

    token_id: str
    name: str
    owner: str
    role: TokenRole
    created_at: datetime | None

    @classmethod
    def parse_json(cls, document: Mapping[str, Any]) -> Self:
        return cls(
            token_id=document["token_id"],
            name=document["name"],
            owner=document["owner"],
            role=document["role"],
            created_at=_parse_time(document["created_at_ms"]),
        )


@dataclass(frozen=True, slots=True)
class LogEntry:
    """Consecutive output of one worker during one task."""

    slice_index: int
    task: str
    """Such as "fine" or "coarse"."""
    node: str
    started_at: datetime | None
    """Of the task."""
    stream_id: str
    """Equal for all entries of that worker and task."""
    omitted_bytes: int
    """What the log lacks between the stream's previous entry and this one."""
    text: str

    @classmethod
    def parse_json(cls, document: Mapping[str, Any], omitted_bytes: int) -> Self:
        return cls(
            slice_index=document["slice_index"],
            task=document["task"],
            node=document["node"],
            started_at=_parse_time(document["started_at_ms"]),
            stream_id=document["stream_id"],
            omitted_bytes=omitted_bytes,
            text=document["text"],
        )
