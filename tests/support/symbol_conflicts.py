"""Libraries with symbols that the process also defines. Each `get_value()` must return 7."""

import subprocess

from support.harness import Client, read_state
from support.model_builders import compile_slab_plugin

# Maps each form of conflict to its definitions and the body of `get_value`.
CONFLICT_FORMS = {
    "initialized_variable": ("int daylight = 7;", "return daylight;"),
    "inline_variable": ("inline double step = 7;", "return step;"),
    "thread_local_variable": ("__thread double step = 7;", "return step;"),
    "weak_function": (
        'extern "C" [[gnu::weak]] double gamma(double) { return 7; } double height = 10;',
        "return gamma(height);",
    ),
    "name_of_zlib_function": ("double compress = 7;", "return compress;"),
    "call_in_initializer": (
        'extern "C" double gamma(double) { return 7; } double height = 10, value = gamma(height);',
        "return value;",
    ),
    "name_of_allocator_function": ("double cfree = 7;", "return cfree;"),
    "indirect_function": (
        'extern "C" [[gnu::target_clones("avx2", "default")]] double step() { return 7; }',
        "return step();",
    ),
    "library_in_cache": ("double step = 7;", "return step;"),
    "library_with_allocator": (
        'extern "C" void* malloc(unsigned long) { return nullptr; } double step = 7;',
        "return step;",
    ),
}


def compile_plugin_with_library(model_directory, library_directory, header, body, options=()):
    """Links the slab plug-in to a C++ library, whose `get_value` has the statements `body`."""
    library_directory.mkdir(exist_ok=True)
    library_path = library_directory / "libocean.so"
    subprocess.run(
        ["c++", "-std=c++17", "-shared", "-fPIC", "-xc++", "-", "-o", library_path, *options],
        input=f'{header}\nextern "C" double get_value() {{ {body} }}',
        text=True,
        check=True,
    )
    compile_slab_plugin(
        model_directory,
        "state[0] = get_value();",
        header="double get_value(void);",
        options=["-xnone", library_path],
    )


def compile_conflict_form(model_directory, parent_directory, form, options=()):
    library_directory = parent_directory / (".cache" if form == "library_in_cache" else "lib")
    compile_plugin_with_library(model_directory, library_directory, *CONFLICT_FORMS[form], options)


def compute_first_value(environment, job_path, working_directory):
    output_directory = working_directory / "raw"
    client = Client(environment=environment)
    client.run("serial", job_path, "--raw", output_directory, cwd=working_directory)
    return read_state(output_directory / "slice_00000.f64")[0]
