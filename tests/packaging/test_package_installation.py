"""scripts/common.sh against stand-ins for apt and dpkg."""

import os
import shutil
import subprocess

from support.harness import REPOSITORY

PROGRAMS = {
    "apt-get": 'echo "$*" >> "$APT_LOG"; touch package.deb',
    "dpkg-query": 'case "$*" in *libboost1.74-dev | *libcurl4-openssl-dev) echo installed; esac',
    "dpkg-deb": "mkdir usr",
    "sudo": '"$@"',
}


def test_installation_requests_no_conflicting_package_and_forbids_removals(tmp_path):
    shutil.copytree(REPOSITORY / "scripts", tmp_path / "scripts")
    for name, command in PROGRAMS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{command}\n")
        (tmp_path / name).chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "APT_LOG": tmp_path / "log"}
    script = "source scripts/common.sh; install_package_sections build package test"
    subprocess.run(["bash", "-euc", script], cwd=tmp_path, env=environment, check=True)

    calls = [line.split() for line in (tmp_path / "log").read_text().splitlines()]
    (arguments,) = (set(call) for call in calls if "install" in call)
    assert {"--no-remove", "cmake"} <= arguments
    assert not [name for name in arguments if name.startswith(("libboost", "libcurl"))]
    assert (tmp_path / "build/tools/libboost1.81-dev/usr").is_dir()
