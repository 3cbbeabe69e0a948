"""The documents list exactly the exit codes and run error codes of the source."""

import re

import pytest
from support.harness import REPOSITORY, SMALL_JOB


def read_documented_codes(document_name, heading):
    """Returns the first column of the section's table."""
    text = (REPOSITORY / "docs" / document_name).read_text()
    section = text.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return sorted(re.findall(r"(?m)^\| `?([a-z_0-9]+)`? \|", section))


@pytest.mark.parametrize(
    ("header_path", "document_name", "heading"),
    [
        ("src/cli/support/command_line.h", "cli.md", "Exit codes"),
        ("src/daemon/daemon.h", "configuration.md", "Exit codes and logs"),
    ],
)
def test_exit_codes_are_documented(header_path, document_name, heading):
    enumerators = (REPOSITORY / header_path).read_text().split("ExitCode {")[1].split("};")[0]
    assert read_documented_codes(document_name, heading) == re.findall(r"= (\d+),", enumerators)


def test_run_error_codes_are_documented():
    paths = (REPOSITORY / "src").rglob("*.[ch]*")
    source = "".join(path.read_text() for path in paths if "test" not in path.name)
    # A code is a literal argument of make_failure or of a wrapper, such as fail_slice.
    pattern = r'\b(?:make_failure|fail_\w+|set_code)\(\s*(?:[\w.()]+,\s*)?"([a-z_]+)"'
    expected_codes = sorted(set(re.findall(pattern, source)))
    assert read_documented_codes("cli.md", "Run error codes") == expected_codes


def test_request_id_of_deleted_run_is_refused(cluster, make_job):
    arguments = ["submit", make_job(), "--request-id", "deleted-run-code"]
    run_id = cluster.run(*arguments).stdout.strip()
    cluster.run("wait", run_id)
    cluster.run("delete", run_id)
    assert "was deleted" in cluster.run(*arguments, exit_code=2).stderr
    assert cluster.post_job(SMALL_JOB, "deleted-run-code").status == 404
