"""Runs the code blocks of docs/ensemble-study.md."""

import os
import re
import subprocess
import sys
from pathlib import Path

import xarray
from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, Cluster


def read_code_blocks(language: str) -> list[str]:
    page = (REPOSITORY / "docs" / "ensemble-study.md").read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", page, re.DOTALL | re.MULTILINE)


def test_documented_study_gives_twelve_different_members(cluster: Cluster, tmp_path: Path) -> None:
    for name, job in zip(["spin-up.toml", "mixing.toml"], read_code_blocks("toml"), strict=True):
        (tmp_path / name).write_text(job)
    environment = os.environ | {
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY / "python"),
        "PARAREAL_CONFIG": str(cluster.config_path),
    }
    (commands,), (program,) = read_code_blocks("sh"), read_code_blocks("python")
    for arguments in (["sh", "-ec", commands], [sys.executable, "-c", program]):
        subprocess.run(arguments, cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S)

    dataset = xarray.load_dataset(tmp_path / "mixing.nc")
    assert (dataset.sizes["member"], dataset.sizes["time"]) == (12, 3)
    assert len(set(dataset.temperature.isel(time=-1, depth=0).mean(["x", "y"]).values)) == 12
