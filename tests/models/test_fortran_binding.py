"""model.f90 declares the same structures and constants as model.h."""

import re
import subprocess

import pytest
from support.harness import REPOSITORY

INCLUDE_DIRECTORY = REPOSITORY / "include"
BINDING_PATH = INCLUDE_DIRECTORY / "parareal" / "model.f90"
C_TYPES_BY_FORTRAN_TYPE = {
    "parareal_config": "PararealConfig",
    "parareal_coarse_solver": "PararealCoarseSolver",
    "parareal_tiling": "PararealTiling",
    "parareal_model_info": "PararealModelInfo",
    "parareal_tile": "PararealTile",
    "parareal_halo": "PararealHalo",
    "parareal_gang_runtime": "PararealGang",
    "parareal_model_table": "PararealModel",
}
C_MEMBERS_BY_FORTRAN_INTERFACE = {
    "number_getter": "PararealConfig, get_number",
    "integer_getter": "PararealConfig, get_integer",
    "boolean_getter": "PararealConfig, get_boolean",
    "error_reporter": "PararealConfig, report_error",
    "work_reporter": "PararealGang, report_work",
    "halo_exchanger": "PararealGang, start_halo_exchange",
    "integer_reducer": "PararealGang, reduce_integers",
}
PRELUDE = """
#include <parareal/model.h>
#include <stddef.h>
#define MEMBER(type, name) (((type*)0)->name)
#define ASSERT_SAME_MEMBER(a, b, name) \\
  _Static_assert(offsetof(a, name) == offsetof(b, name) && \\
                 sizeof MEMBER(a, name) == sizeof MEMBER(b, name) && \\
                 __builtin_classify_type(MEMBER(a, name)) == \\
                 __builtin_classify_type(MEMBER(b, name)), #a "." #name);
"""


@pytest.fixture(scope="module")
def declarations(tmp_path_factory):
    """The C declarations that gfortran derives from the binding."""
    command = ["gfortran", "-fc-prototypes", "-fsyntax-only", BINDING_PATH]
    return subprocess.check_output(command, cwd=tmp_path_factory.mktemp("fortran"), text=True)


def assert_compiles(*sources):
    options = ["-fsyntax-only", "-Werror=missing-field-initializers", f"-I{INCLUDE_DIRECTORY}"]
    process = subprocess.run(
        ["gcc", *options, "-xc", "-"], input="\n".join(sources), capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr


def test_structures_have_same_members(declarations):
    bodies = dict(re.findall(r"typedef struct (\w+) \{(.*?)\}", declarations, re.DOTALL))
    assert bodies.keys() == C_TYPES_BY_FORTRAN_TYPE.keys()
    # gfortran does not order the structures by dependency.
    structures = [f"typedef struct {{{bodies[name]}}} {name};" for name in C_TYPES_BY_FORTRAN_TYPE]
    for fortran_type, c_type in C_TYPES_BY_FORTRAN_TYPE.items():
        members = re.findall(r"(\w+)(?:\)\(\))?(\[\d+\])?;", bodies[fortran_type])
        checks = [f"ASSERT_SAME_MEMBER({fortran_type}, {c_type}, {name})" for name, _ in members]
        # One initializer per Fortran member reveals a further member in C, even in the padding.
        zeros = dict.fromkeys(re.findall(r"parareal_\w+ (\w+)", bodies[fortran_type]), "{0}")
        initializers = ", ".join(
            "{{0}}" if extent else zeros.get(name, "0") for name, extent in members
        )
        assert_compiles(PRELUDE, *structures, *checks, f"{c_type} value = {{{initializers}}};")


def test_callbacks_have_same_signatures(declarations):
    # Fortran passes an enumeration as an int.
    declarations = declarations.replace("int reduction", "PararealReduction reduction")
    prototypes = re.findall(r"^\w+ \w+ \(.*\);$", declarations, re.MULTILINE)
    assert len(prototypes) == len(C_MEMBERS_BY_FORTRAN_INTERFACE)
    aliases = [f"typedef {c_type} {name};" for name, c_type in C_TYPES_BY_FORTRAN_TYPE.items()]
    redeclarations = [
        f"__typeof__(*MEMBER({member})) {interface};"
        for interface, member in C_MEMBERS_BY_FORTRAN_INTERFACE.items()
    ]
    assert_compiles(PRELUDE, *aliases, *prototypes, *redeclarations)


def test_constants_have_same_values():
    constants = re.findall(r"parameter, public :: (\w+) = (-?\d+)", BINDING_PATH.read_text())
    assert constants
    checks = [f'_Static_assert({name.upper()} == {value}, "{name}");' for name, value in constants]
    assert_compiles(PRELUDE, *checks)
