"""Follows the advice of a refusal for missing keys, from its text alone."""

import copy
import re
import tomllib
from typing import NamedTuple


class Choice(NamedTuple):
    table: str
    keys: dict
    effect: str


def parse_advice(message: str) -> list[list[Choice]]:
    """Returns the choices of each missing key."""
    lists: list[list[Choice]] = []
    for line in message.splitlines():
        if match := re.fullmatch(r"  (In|Or in) (\S+):", line):
            table = match[2]
            lists += [[]] if match[1] == "In" else []
        elif line.startswith("    "):
            lists[-1].append(Choice(table, tomllib.loads(line), line.partition("# ")[2]))
    return lists


def apply_choices(model: dict, choices: list[Choice]) -> dict:
    """Returns a copy of the [model] table with the keys of `choices`."""
    job = {"model": copy.deepcopy(model)}
    job["model"]["inputs"] = {name: dict(keys) for name, keys in model["inputs"].items()}
    for choice in choices:
        table = job
        for name in choice.table.split("."):
            table = table.setdefault(name, {})
        table.update(choice.keys)
    return job["model"]


def select_choices(message: str, **keys: object) -> list[Choice]:
    """Returns the choices of `message` that set `keys`, each of which it must offer."""
    choices = [choice for options in parse_advice(message) for choice in options]
    for key, value in keys.items():
        assert {key: value} in [choice.keys for choice in choices], message
    return [choice for choice in choices if keys | choice.keys == keys]
