"""Runs the code blocks of docs/study.md on a coarser grid."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy
import xarray
from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S

# Appended to plot.py: saves the data of the lines that it drew.
EXPORT_LINES = """
import numpy
numpy.savez("lines", dates=[line.get_xdata() for line in upper.lines],
            values=[line.get_ydata() for line in upper.lines])
"""


def read_code_blocks(language):
    page = (REPOSITORY / "docs" / "study.md").read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", page, re.DOTALL | re.MULTILINE)


def test_documented_study_plots_monthly_heat_content_of_ten_members(cluster, tmp_path):
    (job,), (commands,) = read_code_blocks("toml"), read_code_blocks("sh")
    shutil.copytree(REPOSITORY / "examples/study", tmp_path, dirs_exist_ok=True)
    (tmp_path / "study.toml").write_text(job.replace("degrees = 1", "degrees = 4"))
    (tmp_path / "plot.py").write_text((tmp_path / "plot.py").read_text() + EXPORT_LINES)
    environment = os.environ | {
        "PATH": f"{BINARY_DIRECTORY}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PARAREAL_CONFIG": str(cluster.config_path),
    }
    subprocess.run(
        ["sh", "-ec", commands], cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S
    )

    assert (tmp_path / "heat-content.png").read_bytes().startswith(b"\x89PNG")
    lines = numpy.load(tmp_path / "lines.npz")
    heat = lines["values"]
    assert heat.shape == (10, 36)
    expected_months = numpy.arange("2021-01", "2024-01", dtype="datetime64[M]")
    assert (lines["dates"].astype("datetime64[M]") == expected_months).all()
    assert len(set(heat[:, -1])) == 10
    # The last year's maximum is in August, September or October.
    assert set(heat[:, 24:].argmax(axis=1)) <= {7, 8, 9}

    member = xarray.load_dataset(tmp_path / "results" / "study-007.nc")
    serial = xarray.load_dataset(tmp_path / "serial.nc")
    assert member.sizes["longitude"] == 10
    assert (member.ocean_heat_content == heat[7]).all()
    error_bound = member.ocean_heat_content_error_bound + serial.ocean_heat_content_error_bound
    assert (abs(heat[7] - serial.ocean_heat_content) <= error_bound.values).all()
