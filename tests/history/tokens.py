"""A client that issues, uses and revokes named tokens, and the checks of its requests."""

import itertools
import math
import random
import time
import uuid
from collections.abc import Iterator

from .clients import Session, send_until_answered
from .cluster_checks import Timelines
from .operations import Operation, Result

_USE_COUNT = 12
_USE_INTERVAL_S = 0.1
_USE_TIMEOUT_S = 3
_RECENT_TOKEN_COUNT = 3


def use_tokens(session: Session, seed: int) -> None:
    """Uses the latest tokens, revoked or not, through random nodes until the load ends."""
    generator = random.Random(seed)
    bearers: list[dict[str, str]] = []

    def send_requests() -> None:
        for _ in range(_USE_COUNT):
            bearer = generator.choice(bearers[-_RECENT_TOKEN_COUNT:])
            session.http.send_request("identity", bearer, timeout_s=_USE_TIMEOUT_S)
            time.sleep(_USE_INTERVAL_S)
        if session.run_ids:
            request = bearers[-1] | {"target_id": session.run_ids[-1]}
            session.http.send_request("foreign_cancel", request, timeout_s=_USE_TIMEOUT_S)

    for role in itertools.cycle(("viewer", "analyst")):
        if session.load_ended.is_set():
            return
        request = {"name": uuid.uuid4().hex, "role": role, "secret": generator.randbytes(32).hex()}
        issue = send_until_answered(session, "issue_token", request)
        if not issue.is_ok:
            continue
        bearers.append({"token_name": request["name"], "bearer": issue.response["token"]})
        send_requests()
        token = {"token_name": request["name"], "token_id": issue.response["token_id"]}
        send_until_answered(session, "revoke_token", token)
        send_requests()


def check_tokens(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """A token has its own identity and rights from its issue until its revocation, and no later."""
    issues = [each for each in operations if each.kind == "issue_token"]
    roles = {each.request["name"]: each.request["role"] for each in issues}
    requested_times_s: dict[str, float] = {}
    revoked_times_s: dict[str, float] = {}
    for each in sorted(operations, key=lambda operation: operation.start_s):
        if each.result == Result.INDETERMINATE:
            if each.kind == "revoke_token":
                requested_times_s.setdefault(each.request["token_name"], each.start_s)
        elif each.kind in ("issue_token", "revoke_token") and not each.is_ok:
            yield f"{each.describe()} failed: {each.response}"
        elif each.kind == "revoke_token":
            requested_times_s.setdefault(each.request["token_name"], each.start_s)
            revoked_times_s.setdefault(each.request["token_name"], each.end_s)
        elif each.kind == "foreign_cancel" and each.is_ok:
            yield f"{each.describe()} has cancelled another owner's run"
    for each in (operation for operation in operations if operation.kind == "identity"):
        name = each.request["token_name"]
        if each.is_ok and each.start_s > revoked_times_s.get(name, math.inf):
            yield f"{each.describe()} accepts a token revoked at {revoked_times_s[name]:.3f}"
        if each.is_ok and (each.response["name"], each.response["role"]) != (name, roles[name]):
            yield f"{each.describe()} has the wrong identity {each.response}"
        if each.result == Result.REFUSED and each.end_s < requested_times_s.get(name, math.inf):
            yield f"{each.describe()} refuses a valid token: {each.response}"
