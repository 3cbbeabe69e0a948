"""A plug-in uses its own functions and variables, even if libc has others of those names."""

import pytest
from support.harness import Client, read_state
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin
from support.symbol_conflicts import (
    CONFLICT_FORMS,
    compile_conflict_form,
    compile_plugin_with_library,
    compute_first_value,
)

DOCUMENTED_LINKER_OPTION = "-Wl,-Bsymbolic,--exclude-libs,libstdc++.a"


@pytest.mark.parametrize("call", ["step()", "steps[0]()", "(local_step = step)()"])
def test_libc_does_not_replace_function_of_plugin(
    model_environment, model_directory, make_job, tmp_path, call
):
    compile_slab_plugin(
        model_directory,
        f"int (*volatile local_step)(void); state[0] = {call};",
        header="int step(void) { return 7; }\nint (*steps[])(void) = {step};",
    )
    client = Client(environment=model_environment)
    client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", cwd=tmp_path)
    assert read_state(tmp_path / "raw/slice_00000.f64")[0] == 7


@pytest.fixture
def evaluate_in_plugin(model_environment, model_directory, make_job, tmp_path):
    def evaluate_expression(header, expression, link_options=()):
        fine_body = f"state[0] = {expression};"
        compile_slab_plugin(model_directory, fine_body, header=header, options=link_options)
        client = Client(environment=model_environment)
        client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", cwd=tmp_path)
        return read_state(tmp_path / "raw/slice_00000.f64")[0]

    return evaluate_expression


@pytest.mark.parametrize("variable", ["double step", "double gamma", "double y0"])
def test_libc_does_not_replace_variable_of_plugin(evaluate_in_plugin, variable):
    assert evaluate_in_plugin(f"{variable} = 7;", variable.split()[1]) == 7


@pytest.mark.parametrize("expression", ["step()", "get_lapse_rate(10)", "y0"])
def test_libc_does_not_replace_symbol_of_linked_library(evaluate_in_plugin, tmp_path, expression):
    source = """
double y0 = 7;
double step(void) { return 7; }
double gamma(double height) { return 7; }
double get_lapse_rate(double height) { return gamma(height); }
"""
    compile_library(library_path := tmp_path / "libocean.so", source)
    header = "extern double y0, step(void), get_lapse_rate(double);"
    assert evaluate_in_plugin(header, expression, ["-xnone", library_path]) == 7


def test_plugin_shares_environ_that_it_defines_without_a_value(evaluate_in_plugin):
    assert evaluate_in_plugin("char** environ;", "environ != NULL") == 1


def test_binding_keeps_the_values_that_an_initializer_stored(evaluate_in_plugin):
    header = """
int step(void) { return 1; }
int take_fast_step(void) { return 3; }
int (*chosen_step)(void) = step;
int daylight;
__attribute__((constructor)) static void choose_step(void) {
  chosen_step = take_fast_step;
  daylight = 4;
}
"""
    assert evaluate_in_plugin(header, "chosen_step() + daylight") == 7


def test_initializer_calls_function_of_plugin(evaluate_in_plugin):
    header = """
double gamma(double height) { return 7; }
static volatile double value = 10;
__attribute__((constructor)) static void compute_value(void) { value = gamma(value); }
"""
    assert evaluate_in_plugin(header, "value") == 7


def test_documented_linker_option_covers_initializers(evaluate_in_plugin):
    header = """
double y0 = 7;
static volatile double value;
__attribute__((constructor)) static void copy_value(void) { value = y0; }
"""
    assert evaluate_in_plugin(header, "value", ["-Wl,-Bsymbolic"]) == 7


@pytest.fixture
def evaluate_in_library(model_environment, model_directory, make_job, tmp_path):
    def evaluate_body(header, body, options=()):
        compile_plugin_with_library(model_directory, tmp_path, header, body, options)
        return compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path)

    return evaluate_body


@pytest.mark.parametrize(
    ("name", "definition"),
    [
        ("daylight", "double hours = 7; double daylight = hours;"),
        ("timezone", "int hours = 7; int timezone = hours;"),
        ("daylight", "int daylight = 1; int hours = daylight = 7;"),
    ],
)
def test_dynamically_initialized_variable_keeps_its_value(evaluate_in_library, name, definition):
    assert evaluate_in_library(definition, f"return {name};") == 7


@pytest.mark.parametrize("options", [[], [DOCUMENTED_LINKER_OPTION]])
def test_static_libstdcxx_parses_number(evaluate_in_library, options):
    header = "#include <iostream>\n#include <sstream>"
    body = 'double value = 1; std::istringstream("7") >> value; return value;'
    assert evaluate_in_library(header, body, ["-O2", "-static-libstdc++", *options]) == 7


def test_plugin_with_allocator_uses_strdup_of_libc(evaluate_in_plugin):
    header = """
void* malloc(size_t size_bytes) { return NULL; }
char* strdup(const char* text) { return NULL; }
"""
    assert evaluate_in_plugin(header, 'strdup("7") != NULL', ["-fno-builtin"]) == 1


@pytest.mark.parametrize("options", [[], [DOCUMENTED_LINKER_OPTION]])
@pytest.mark.parametrize("form", CONFLICT_FORMS)
def test_process_replaces_no_symbol_of_linked_library(
    model_environment, model_directory, make_job, tmp_path, form, options
):
    compile_conflict_form(model_directory, tmp_path, form, options)
    assert compute_first_value(model_environment, make_job(**SLAB_JOB), tmp_path) == 7


def test_library_without_libm_calls_function_with_name_of_variable(evaluate_in_plugin, tmp_path):
    source = "double j0(double); double get_value(double x) { return 6 * j0(x); }"
    compile_library(library_path := tmp_path / "libocean.so", source)
    header = "double j0 = 1, get_value(double);"
    assert evaluate_in_plugin(header, "j0 + get_value(0)", ["-xnone", library_path]) == 7


def test_preloaded_library_replaces_function(
    model_environment, model_directory, make_job, tmp_path
):
    compile_library(library_path := tmp_path / "libfast.so", "int solve(void) { return 7; }")
    compile_slab_plugin(model_directory, "state[0] = solve();", header="int solve() { return 1; }")
    environment = model_environment | {"LD_PRELOAD": str(library_path)}
    assert compute_first_value(environment, make_job(**SLAB_JOB), tmp_path) == 7


@pytest.mark.parametrize("option", ["-ftls-model=initial-exec", "-mtls-dialect=gnu2"])
def test_conflict_of_static_thread_local_variable_is_refused(
    model_environment, model_directory, make_job, tmp_path, option
):
    compile_conflict_form(model_directory, tmp_path, "thread_local_variable", [option])
    arguments = ["serial", make_job(**SLAB_JOB), "--raw", "raw"]
    process = Client(environment=model_environment).run(*arguments, cwd=tmp_path, exit_code=2)
    assert 'the thread-local variable "step"' in process.stderr


def test_plugin_shares_timezone_that_it_defines_without_a_value(evaluate_in_plugin):
    expression = '(setenv("TZ", "MST7", 1), tzset(), timezone / 3600)'
    assert evaluate_in_plugin("long timezone; void tzset(void);", expression) == 7


@pytest.mark.parametrize("options", [["-fno-pic", "-mcmodel=large"], ["-Wl,-z,initfirst"]])
def test_library_with_unusual_options_uses_its_variable(evaluate_in_library, options):
    assert evaluate_in_library("int daylight = 7, hours = daylight;", "return hours;", options) == 7


def test_zlib_does_not_replace_versioned_function(evaluate_in_plugin, tmp_path):
    library_path = tmp_path / "libocean.so"
    compile_library(library_path, "int inflate(void* p) { return 7; }", "-Wl,--default-symver")
    assert evaluate_in_plugin("int inflate(void*);", "inflate(0)", ["-xnone", library_path]) == 7


@pytest.mark.parametrize("flag", ["RTLD_NOW", "RTLD_LAZY"])
def test_opened_library_uses_its_own_and_linked_symbols(evaluate_in_plugin, tmp_path, flag):
    compile_library(core_path := tmp_path / "libcore.so", "int daylight = 1;")
    source = """
extern int daylight;
int y0 = 1;
int step(void) { return 2; }
int get_value(void) { return daylight + y0 + step(); }
"""
    compile_library(tmp_path / "module.so", source, "-xnone", core_path)
    header = f"""
#include <dlfcn.h>
extern int daylight;
int y0 = 100;
static int call_module(void) {{
  daylight = 4;
  void* module = dlopen("{tmp_path}/module.so", {flag});
  int value = ((int (*)(void))dlsym(module, "get_value"))();
  dlclose(module);
  return value;
}}
"""
    assert evaluate_in_plugin(header, "call_module() + call_module()", ["-xnone", core_path]) == 14


@pytest.mark.parametrize("optimization", ["-O0", "-O2"])
@pytest.mark.parametrize(
    ("body", "option"),
    [
        ("return j0(x) + 0 * j0(x + 1);", "-fno-plt"),
        ("return j0(x);", "-fno-plt"),
        ("double (*volatile function)(double) = j0; return function(x) * j0(x);", "-fplt"),
        ("static double (*volatile table[])(double) = {j0}; return table[0](x) * j0(x);", "-fplt"),
    ],
)
def test_library_without_libm_calls_function_through_got(
    evaluate_in_plugin, tmp_path, body, option, optimization
):
    source = f"double j0(double); double get_value(double x) {{ {body} }}"
    compile_library(library_path := tmp_path / "libocean.so", source, option, optimization)
    header = "double j0 = 6, get_value(double);"
    assert evaluate_in_plugin(header, "j0 + get_value(0)", ["-xnone", library_path]) == 7


def test_library_without_plt_reads_variable_of_plugin(evaluate_in_plugin, tmp_path):
    source = (
        "extern double step; double j0(double); double get_value(double x) { return step + j0(x); }"
    )
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-plt")
    header = "double j0 = 1, step = 5, get_value(double);"
    assert evaluate_in_plugin(header, "j0 + get_value(0)", ["-xnone", library_path]) == 7


@pytest.mark.parametrize("variable", ["int daylight", "long timezone", "double timezone"])
def test_time_zone_does_not_overwrite_variable_without_value(
    evaluate_in_plugin, tmp_path, variable
):
    source = """
#include <stdlib.h>
#include <time.h>
void set_time_zone(void) { setenv("TZ", "CET-1", 1); tzset(); }
"""
    compile_library(library_path := tmp_path / "liblog.so", source)
    name = variable.split()[1]
    header = f"{variable}; void set_time_zone(void);"
    expression = f"({name} = 7, set_time_zone(), {name})"
    assert evaluate_in_plugin(header, expression, ["-xnone", library_path]) == 7


@pytest.fixture
def read_refusal(model_environment, make_job, tmp_path):
    def run_refused_job():
        arguments = ["serial", make_job(**SLAB_JOB), "--raw", "raw"]
        client = Client(environment=model_environment)
        return client.run(*arguments, cwd=tmp_path, exit_code=2).stderr

    return run_refused_job


@pytest.mark.parametrize("call", ["localtime(&(long){0})", "mktime((long[8]){0})"])
def test_plugin_reads_timezone_of_libc_after_conversion(evaluate_in_plugin, call):
    header = "long timezone, mktime(void*); void* localtime(long*);"
    assert evaluate_in_plugin(header, f'(setenv("TZ", "MST7", 1), {call}, timezone / 3600)') == 7


def test_plugin_writes_daylight_after_conversion(evaluate_in_plugin):
    expression = "(localtime(&(long){0}), daylight = 7, daylight)"
    assert evaluate_in_plugin("void* localtime(long*); int daylight;", expression) == 7


def test_plugin_without_start_files_uses_its_variable(evaluate_in_plugin):
    assert evaluate_in_plugin("double step = 7;", "step", ["-nostartfiles"]) == 7


def test_conflict_in_initializer_without_start_files_is_refused(
    model_directory, tmp_path, read_refusal
):
    header = "double step = 7, first_step = step;"
    options = ["-nostartfiles"]
    compile_plugin_with_library(model_directory, tmp_path, header, "return first_step;", options)
    assert 'the symbol "step"' in read_refusal()


@pytest.mark.parametrize("options", [[], ["-lm"]])
@pytest.mark.parametrize("name", ["time", "gamma", "y0"])
def test_variable_with_name_of_function_needs_link_to_its_definition(
    evaluate_in_plugin, model_directory, read_refusal, tmp_path, name, options
):
    source = f"extern double {name}; double get_value(void) {{ return {name}; }}"
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-builtin", *options)
    header = f"double {name} = 7, get_value(void);"
    link_options = ["-fno-builtin", "-Wl,-soname,slab.so", "-xnone", library_path]
    fine_body = "state[0] = get_value();"
    compile_slab_plugin(model_directory, fine_body, header=header, options=link_options)
    assert f'the variable "{name}"' in read_refusal()

    plugin_path = model_directory / "slab.so"
    compile_library(library_path, source, "-fno-builtin", "-xnone", plugin_path, *options)
    assert evaluate_in_plugin(header, "get_value()", link_options) == 7


POINTER_SOURCE = """
double j0(double);
double get_value(void) {{
  {storage} double (*volatile function)(double) = j0;
  return function(0) + function(0);
}}
"""


@pytest.mark.parametrize(("storage", "options"), [("auto", []), ("auto", ["-lm"]), ("static", [])])
def test_ambiguous_function_pointer_is_refused_unless_variable_is_static(
    evaluate_in_plugin, model_directory, read_refusal, tmp_path, storage, options
):
    source = POINTER_SOURCE.format(storage=storage)
    compile_library(library_path := tmp_path / "libocean.so", source, *options)
    header = "double j0 = 5; double get_value(void);"
    link_options = ["-xnone", library_path]
    fine_body = "state[0] = j0 + get_value();"
    compile_slab_plugin(model_directory, fine_body, header=header, options=link_options)
    message = read_refusal()
    assert 'the variable "j0"' in message
    assert ("with -lm" in message) == (storage == "static")
    assert evaluate_in_plugin(f"static {header}", "j0 + get_value()", link_options) == 7


@pytest.mark.parametrize("qualifier", ["", "const"])
@pytest.mark.parametrize("options", [[], ["-Wl,-Bsymbolic,-z,noseparate-code"]])
def test_static_pointer_of_library_with_libm_calls_function_without_signal(
    evaluate_in_plugin, tmp_path, qualifier, options
):
    source = POINTER_SOURCE.format(storage="static")
    compile_library(library_path := tmp_path / "libocean.so", source, "-lm")
    header = f"#include <signal.h>\n{qualifier} double j0 = 5; double get_value(void);"
    expression = "(signal(SIGSEGV, SIG_DFL), j0 + get_value())"
    assert evaluate_in_plugin(header, expression, [*options, "-xnone", library_path]) == 7


@pytest.mark.parametrize(
    ("header", "source"),
    [
        ("double gamma = 1;", "double gamma(double x) { return 7; }\n#define VALUE gamma(2)"),
        ("double gamma(double x) { return 1; }", "double gamma = 7;\n#define VALUE gamma"),
    ],
)
def test_function_and_variable_of_one_name_stay_distinct(
    evaluate_in_plugin, tmp_path, header, source
):
    source += "\ndouble get_value(void) { return VALUE; }"
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-builtin")
    options = ["-fno-builtin", "-xnone", library_path]
    assert evaluate_in_plugin(f"{header} double get_value(void);", "get_value()", options) == 7


@pytest.mark.parametrize("storage", ["", "__thread"])
def test_successful_dlopen_leaves_no_error(evaluate_in_plugin, tmp_path, storage):
    source = f"""
{storage} int layer_count;
int get_layer_count(void) {{ return layer_count; }}
int get_value(void) {{ return get_layer_count(); }}
"""
    compile_library(library_path := tmp_path / "module.so", source)
    expression = f'dlopen("{library_path}", RTLD_LAZY) != NULL && dlerror() == NULL'
    assert evaluate_in_plugin("#include <dlfcn.h>", expression) == 1


@pytest.mark.parametrize("options", [[], ["-nostdlib"]])
def test_reopened_library_and_its_dependency_are_bound_again(evaluate_in_plugin, tmp_path, options):
    source = "extern double step; double get_step(void) { return step; }"
    compile_library(core_path := tmp_path / "libcore.so", source, *options)
    source = "double step = 7, get_step(void); double get_value(void) { return get_step(); }"
    compile_library(module_path := tmp_path / "module.so", source, "-xnone", core_path)
    header = f"""
#include <dlfcn.h>
static int count_correct_values(void) {{
  int correct_count = 0;
  for (int index = 0; index < 100; ++index) {{
    void* module = dlopen("{module_path}", RTLD_NOW);
    correct_count += ((double (*)(void))dlsym(module, "get_value"))() == 7;
    dlclose(module);
  }}
  return correct_count;
}}
"""
    assert evaluate_in_plugin(header, "count_correct_values()") == 100


def test_conflict_in_library_with_own_init_function_is_refused(model_directory, read_refusal):
    header = "double step = 7, first_step; void set_up(void) { first_step = step; }"
    options = ["-Wl,-init,set_up"]
    compile_slab_plugin(model_directory, "state[0] = first_step;", header=header, options=options)
    assert 'the symbol "step"' in read_refusal()


def test_own_init_function_is_bound_through_dependency(evaluate_in_plugin, tmp_path):
    compile_library(library_path := tmp_path / "libocean.so", "int layer_count = 1;")
    header = """
extern int layer_count;
double step = 6, first_step;
void set_up(void) { first_step = step; }
"""
    options = ["-Wl,-init,set_up", "-xnone", library_path]
    assert evaluate_in_plugin(header, "first_step + layer_count", options) == 7


@pytest.mark.parametrize("name", ["signgam", "tzname", "optind"])
def test_variable_with_another_size_is_not_that_of_libc(evaluate_in_library, name):
    assert evaluate_in_library(f"double {name} = 7;", f"return {name};") == 7


def test_function_that_the_linker_resolved_to_libm_is_refused(
    model_directory, tmp_path, read_refusal
):
    source = "double gamma(double); double get_value(void) { return gamma(10); }"
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-builtin", "-lm")
    header = "double gamma(double height) { return 7; } double get_value(void);"
    options = ["-fno-builtin", "-xnone", library_path]
    compile_slab_plugin(model_directory, "state[0] = get_value();", header=header, options=options)
    assert 'the function "gamma"' in read_refusal()


@pytest.mark.parametrize(("name", "call"), [("jn", "jn(0, 0)"), ("gamma", "1 + gamma(1)")])
def test_plugin_and_linked_library_call_different_functions_of_one_name(
    evaluate_in_plugin, tmp_path, name, call
):
    source = f"#include <math.h>\ndouble get_value(void) {{ return {call}; }}"
    compile_library(library_path := tmp_path / "libocean.so", source, "-fno-builtin", "-lm")
    header = f"double {name}(int index) {{ return 6; }} double get_value(void);"
    options = ["-fno-builtin", "-Wl,-Bsymbolic", "-xnone", library_path]
    assert evaluate_in_plugin(header, f"{name}(0) + get_value()", options) == 7


def test_own_init_function_keeps_the_value_that_it_stored(evaluate_in_plugin):
    header = "int daylight; void set_up(void) { daylight = 7; }"
    assert evaluate_in_plugin(header, "daylight", ["-Wl,-init,set_up"]) == 7


def test_library_with_own_init_function_calls_its_function(evaluate_in_plugin):
    header = "int step(void) { return 7; } void set_up(void) {}"
    assert evaluate_in_plugin(header, "step()", ["-Wl,-init,set_up"]) == 7


def test_node_refuses_job_with_the_name_of_the_symbol(
    start_cluster, model_environment, model_directory, make_job, tmp_path
):
    compile_conflict_form(
        model_directory, tmp_path, "thread_local_variable", ["-mtls-dialect=gnu2"]
    )
    cluster = start_cluster(1, environment=model_environment)
    cluster.environment["PARAREAL_MODEL_DIRECTORY"] = tmp_path / "no-models"
    process = cluster.run("submit", make_job(**SLAB_JOB), exit_code=2)
    assert r"the thread-local variable \"step\"" in process.stderr
