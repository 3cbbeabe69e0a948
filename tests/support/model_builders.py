"""Small models for tests. Each is named "slab", and has a state of two values that start at 0."""

import contextlib
import subprocess
from pathlib import Path

from support.harness import REPOSITORY, format_toml

SLAB_JOB = {"steps": 8, "slices": 4, "tolerance": 0, "model": {"name": "slab"}}

# Without isolation, these identify a model's node or client, so that a test can give it a fault. A
# model's parent is its host, whose parent is a worker or the client.
C_NODE_HEADER = r"""
static int get_parent_id(int pid) {
  char path[64];
  sprintf(path, "/proc/%d/stat", pid);
  FILE* file = fopen(path, "r");
  if (fscanf(file, "%*d %*s %*c %d", &pid) != 1) abort();
  fclose(file);
  return pid;
}
static int get_node_id(void) { return get_parent_id(get_parent_id(getppid())); }
static int has_node_variable(const char* name) {
  char command[256];
  sprintf(command, "grep -qz '^%s=' /proc/%d/environ", name, get_parent_id(getppid()));
  return system(command) == 0;
}
"""
PYTHON_NODE_HEADER = r"""
def get_parent_id(pid):
    return pathlib.Path(f"/proc/{pid}/stat").read_text().split()[3]

def get_node_variable(name):
    text = pathlib.Path(f"/proc/{get_parent_id(os.getppid())}/environ").read_text()
    return dict(entry.partition("=")[::2] for entry in text.split("\0")).get(name)
"""


def list_descendant_ids(pid):
    """A sandboxed model cannot report its own, since it has another PID namespace."""
    child_ids = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            child_ids += map(int, path.read_text().split())
    return [pid for child_id in child_ids for pid in (child_id, *list_descendant_ids(child_id))]


def compile_library(path, source, *options):
    command = ["cc", "-shared", "-fPIC", f"-I{REPOSITORY}/include", "-xc", "-", "-o", path]
    subprocess.run([*command, *options], input=source, text=True, check=True)


def declare_files(directory, name="slab", **keys):
    """Writes NAME.bundle.toml."""
    (directory / f"{name}.bundle.toml").write_text(format_toml(keys))


def write_script(path, command):
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/sh\n{command}\n")
    path.chmod(0o755)


def compile_slab_plugin(
    directory,
    fine_body="state[0] += step_count;",
    create_body="",
    header="",
    members="",
    options=(),
):
    """`members` holds designated initializers of PararealModel, which override the defaults."""
    source = f"""
#include <parareal/model.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
{header}
static int32_t create(const PararealConfig* config, PararealModelInfo* info, void** instance) {{
  info->value_count = 2;
  {create_body}
  return 0;
}}
static int32_t write_initial_state(void* instance, double* state) {{
  state[0] = state[1] = 0;
  return 0;
}}
static int32_t advance_fine(void* instance, double* state, int64_t first_step_index,
                            int64_t step_count) {{
  {fine_body}
  return 0;
}}
const PararealModel* parareal_get_model(void) {{
  static const PararealModel model = {{
      .abi_version = PARAREAL_MODEL_ABI_VERSION, .name = "slab", .version = "1", .create = create,
      .write_initial_state = write_initial_state, .advance_fine = advance_fine, {members}}};
  return &model;
}}
"""
    directory.mkdir(exist_ok=True)
    compile_library(directory / "slab.so", source, *options)


def write_slab_python_model(directory, step_body="heat += 1", init_body="", header="", members=""):
    """Each body is one line. `members` holds further members of the class, indented."""
    source = f"""
import os, pathlib, subprocess, time
import numpy as np

DIRECTORY = pathlib.Path(__file__).parent
{header}

class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("heat", {{"x": 2}})
        {init_body}

    def get_initial_state(self):
        return {{"heat": np.zeros(2)}}

    def advance_fine(self, state, first_step_index, step_count):
        heat = state["heat"]
        for step_index in range(first_step_index, first_step_index + step_count):
            {step_body}
        return state
{members}
"""
    directory.mkdir(exist_ok=True)
    (directory / "slab.model.py").write_text(source)
