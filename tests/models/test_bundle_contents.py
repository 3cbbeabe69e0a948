"""Each kind of dependency reaches the nodes, although it is deleted after the submission."""

import shutil
import subprocess
import sys

import pytest
from support.harness import read_state, write_job
from support.isolation import requires_namespaces
from support.model_builders import (
    SLAB_JOB,
    compile_library,
    compile_slab_plugin,
    write_script,
    write_slab_python_model,
)

pytestmark = requires_namespaces


def install_virtual_environment(directory, model_directory):
    command = [sys.executable, "-m", "venv", "--without-pip", "--system-site-packages"]
    subprocess.run([*command, directory / "venv"], check=True)
    (site_directory,) = directory.glob("venv/lib/*/site-packages")
    # As after `pip install -e`.
    (site_directory / "editable.pth").write_text(f"{directory}\n")
    (site_directory / "fluxes.py").write_text("from constants import FLUX\n")
    (directory / "constants.py").write_text("import yaml\nFLUX = yaml.safe_load('3')\n")
    write_slab_python_model(model_directory, "heat += fluxes.FLUX", header="import fluxes")
    return {"PARAREAL_PYTHON": directory / "venv/bin/python"}


def install_library(directory, model_directory):
    compile_library(directory / "libflux.so", "double get_flux(void) { return 3; }")
    compile_slab_plugin(
        model_directory,
        "*state += step_count * get_flux();",
        header="double get_flux(void);",
        options=[f"-L{directory}", "-lflux", f"-Wl,-rpath,{directory}"],
    )
    return {}


def install_program_and_table(directory, model_directory):
    (directory / "table").write_text("flux 3\n")
    write_script(directory / "bin/print-flux", 'cut -d" " -f2 "$TABLE"')
    (model_directory / "slab.bundle.toml").write_text(
        f'paths = ["{directory}/table"]\nprograms = ["{directory}/bin/print-flux", "cut"]\n'
        f'variables.TABLE = "{directory}/table"\n'
    )
    compile_slab_plugin(
        model_directory,
        'FILE* output = popen("print-flux", "r"); int flux = 0; fscanf(output, "%d", &flux);'
        "pclose(output); *state += step_count * flux;",
    )
    return {}


@pytest.mark.parametrize(
    "install_dependency", [install_virtual_environment, install_library, install_program_and_table]
)
def test_run_needs_no_installed_file(
    cluster, model_directory, model_environment, tmp_path, install_dependency
):
    directory = tmp_path / "installed"
    directory.mkdir()
    client = cluster.make_client(0)
    client.environment = model_environment | install_dependency(directory, model_directory)
    cost = {"step_cost_us": 100000, "mode": "sleep"}
    run_id = client.submit(write_job(tmp_path / "job.toml", **SLAB_JOB, cost=cost))
    shutil.rmtree(directory)
    shutil.rmtree(model_directory)

    cluster.run("wait", run_id)
    cluster.run("verify", run_id, "--serial")
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 3 * SLAB_JOB["steps"]
