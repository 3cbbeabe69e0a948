"""A slab model whose flux is a data file, and the jobs that send it to a cluster."""

import sys

from support.harness import read_state, write_job
from support.model_builders import SLAB_JOB, write_slab_python_model

PYTHON_ENVIRONMENT = {"PARAREAL_PYTHON": sys.executable}


def write_flux_source(directory, flux, factor=1):
    """Each step adds `factor` times the number in a file that it reads anew."""
    read_flux = 'float((DIRECTORY / "flux.txt").read_text())'
    write_slab_python_model(directory, f"heat += {factor} * {read_flux}")
    (directory / "flux.txt").write_text(str(flux))
    return directory


def write_source_job(source, name="job", **keys):
    """Writes a job file beside `source` that names it by a relative path."""
    job = SLAB_JOB | {"model": {"source": source.name}} | keys
    return write_job(source.with_name(f"{source.name}-{name}.toml"), **job)


def read_values(raw_directory):
    """Returns the first value of each state in the directory."""
    return [read_state(path)[0] for path in sorted(raw_directory.rglob("*.f64"))]


def fetch_values(client, run_id, directory):
    client.run("wait", run_id)
    client.run("fetch", run_id, "--raw", directory / run_id)
    return read_values(directory / run_id)
