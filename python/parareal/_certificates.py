"""Checks a node's description of a run against its digests (docs/internals/mathematics.md)."""

import hashlib
import math
from collections.abc import Callable, Mapping
from typing import Any

from parareal.errors import RunFailedError


def _round_up(value: float) -> float:
    return math.nextafter(value, math.inf)


def has_provisional_problem(status: Mapping[str, Any]) -> bool:
    """Whether the run's start may still change its problem."""
    return bool(status.get("awaits_predecessor") or status.get("awaits_cpu_class"))


def check_problem(details: Mapping[str, Any], submitted_sha256: str | None) -> None:
    """`details` is a run's status with its job. A node of scheme version 4 omits `problem`."""
    expected_sha256 = submitted_sha256 or details["problem_sha256"]
    digests = {details["problem_sha256"]}
    if "problem" in details:
        digests.add(hashlib.sha256(bytes.fromhex(details["problem"])).hexdigest())
    if digests != {expected_sha256}:
        raise RunFailedError(
            f"the job of run {details['run_id']} does not have problem_sha256={expected_sha256}"
        )


class CertificateChecker:
    """Checks a run's certificates in order, from slice 0 on."""

    def __init__(
        self, details: Mapping[str, Any], download_blob: Callable[[str], memoryview]
    ) -> None:
        self.checked_count = 0
        self._download_blob = download_blob
        self._details = details
        inputs = details["job"]["model"].get("inputs", {})
        self._predecessor_sha256: str | None = inputs.get("initial_state", {}).get("sha256")
        self._predecessor_bound = 0.0

    def check_next(self, certificate: Mapping[str, Any]) -> None:
        predecessor_sha256 = certificate["predecessor_sha256"]
        if self.checked_count == 0 and self._predecessor_sha256 not in (None, predecessor_sha256):
            # Earlier releases ignored an incomplete float64 at the end of initial_state.
            content = self._download_blob(str(self._predecessor_sha256))
            self._predecessor_sha256 = hashlib.sha256(content[: len(content) // 8 * 8]).hexdigest()
        jump = certificate["jump"]
        error_bound = certificate.get("own_error_bound", certificate["error_bound"])
        has_constants = "problem" in self._details
        expected_bound = self._compute_error_bound(jump) if has_constants else error_bound
        consistency_by_field = {
            "slice_index": certificate["slice_index"] == self.checked_count,
            "predecessor_sha256": self._predecessor_sha256 in (None, predecessor_sha256),
            "jump": (jump == 0) == (certificate["start_sha256"] == predecessor_sha256),
            "error_bound": expected_bound == error_bound <= self._details["tolerance"],
        }
        for field, is_consistent in consistency_by_field.items():
            if not is_consistent:
                raise RunFailedError(
                    f"run {self._details['run_id']}, slice_index={self.checked_count}: the "
                    f"certificate's {field} contradicts the job or the preceding certificate"
                )
        self._predecessor_sha256, self._predecessor_bound = certificate["sha256"], error_bound
        self.checked_count += 1

    def check_complete(self) -> None:
        if self.checked_count != self._details["slice_count"]:
            raise RunFailedError(
                f"run {self._details['run_id']} is complete but lists {self.checked_count} of "
                f"{self._details['slice_count']} slices"
            )

    def _get_constant(self, key: str) -> float:
        values = self._details[key][self.checked_count : self.checked_count + 1]
        return math.inf if values in ([], [None]) else float(values[0])

    def _compute_error_bound(self, jump: float) -> float:
        if self._predecessor_bound == 0 and jump == 0:
            return 0.0
        start_bound = _round_up(self._predecessor_bound + jump)
        product = _round_up(self._get_constant("lipschitz_bounds") * start_bound)
        return _round_up(product + self._get_constant("rounding_bounds"))
