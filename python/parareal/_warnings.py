"""Warnings that name the line of this package's caller."""

import inspect
import warnings


def warn_caller(message: str, category: type[Warning]) -> None:
    frame = inspect.currentframe()
    stack_level = 1
    while frame is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
        stack_level += 1
    warnings.warn(message, category, stacklevel=stack_level)
