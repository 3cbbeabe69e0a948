"""Continuations of a command model from inside a month."""

from pathlib import Path

from support.scenarios import assert_promise, known_issue
from support.shell_models import continue_pentad_model


@known_issue("promise-322")
def test_model_with_pentad_means_is_continued_by_90_days_inside_a_month(tmp_path: Path) -> None:
    exit_code, error = continue_pentad_model(tmp_path, 90, "{{step_count}}")
    assert exit_code == 0 or "too few for the split check" in error, error
    assert_promise(exit_code == 0, error)
