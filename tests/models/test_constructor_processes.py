"""The child processes and temporary files of a constructor do not fail its model's runs."""

import os

import pytest
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.paused_run import HEARTBEAT_OPTIONS, PausedRun, write_flux_model

RUN_DIRECTORY_HEADER = """
import tempfile

def read_linked_flux():
    run_directory = pathlib.Path(tempfile.mkdtemp(dir=DIRECTORY))
    (run_directory / "flux.txt").symlink_to(DIRECTORY / "flux.txt")
    return float(subprocess.check_output(["cat", "flux.txt"], cwd=run_directory))
"""
SERVER_HEADER = """
def start_server(script):
    return subprocess.Popen(script, shell=True, cwd=DIRECTORY, stdin=-1, stdout=-1, bufsize=0)

def request_flux(server, text):
    server.stdin.write(text + os.linesep.encode())
    return float(server.stdout.readline())
"""


@pytest.fixture
def start_paused_run(start_cluster, model_environment, tmp_path):
    return lambda: PausedRun(start_cluster, model_environment, tmp_path)


@pytest.mark.parametrize("is_edited", [False, True])
def test_link_in_random_run_directory_stands_for_its_target(
    start_paused_run, model_directory, is_edited
):
    (model_directory / "flux.txt").write_text("1")
    init_body = "self.flux = read_linked_flux()"
    write_flux_model(model_directory, header=RUN_DIRECTORY_HEADER, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    for link_path in model_directory.glob("*/flux.txt"):
        link_path.unlink()  # As on a node with its own model directory.
    if is_edited:
        (model_directory / "flux.txt").write_text("100")
        run.assert_failure("flux.txt was added or edited")
    else:
        run.assert_completion()


@pytest.mark.parametrize("has_mesh", [False, True])
def test_constructor_may_generate_a_missing_mesh(start_paused_run, model_directory, has_mesh):
    (model_directory / "mesh.geo").write_text("1")
    if has_mesh:
        (model_directory / "mesh.msh").write_text("1")
    script = "test -f mesh.msh || { sort mesh.geo > mesh.$$ && mv mesh.$$ mesh.msh; }"
    init_body = f'subprocess.run("{script}", shell=True, cwd=DIRECTORY, check=True)'
    write_flux_model(model_directory, 'np.loadtxt(DIRECTORY / "mesh.msh")', init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "mesh.msh").unlink()  # As on a node with its own model directory.
    run.assert_completion()


def test_persistent_child_may_write_a_log_that_it_opened_for_update(
    start_paused_run, model_directory
):
    script = "exec 3<>solver.log; while read text; do echo -n $text >&3; echo 1; done"
    init_body = f'self.server = start_server("{script}"); request_flux(self.server, b"")'
    flux = 'request_flux(self.server, b"step")'
    write_flux_model(model_directory, flux, SERVER_HEADER, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    run.assert_completion()


@pytest.mark.parametrize("is_read_in_validation", [False, True])
def test_pool_may_read_before_or_after_the_constructor_returns(
    start_paused_run, model_directory, is_read_in_validation
):
    (model_directory / "flux.txt").write_text("1")
    header = 'import multiprocessing\ndef read_flux(): return np.loadtxt(DIRECTORY / "flux.txt")'
    init_body = (
        "self.pool = multiprocessing.Pool(1);"
        f' os.path.exists(os.environ["PAUSE_PATH"]) == {is_read_in_validation}'
        " and self.pool.apply(read_flux)"
    )
    write_flux_model(model_directory, "self.pool.apply(read_flux)", header, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    run.assert_completion()


def test_plugin_may_compile_a_library_to_other_bytes(
    start_cluster, model_environment, model_directory
):
    create_body = """
      char path[512], command[1024];
      sprintf(path, "%s/kernel.so", getenv("TMPDIR"));
      sprintf(command, "echo 'int build = %d;' | cc -shared -fPIC -xc - -o %s", getpid(), path);
      if (access(path, F_OK) != 0 && system(command) != 0) return 1;
      if (dlopen(path, RTLD_NOW) == NULL) return 1;"""
    compile_slab_plugin(model_directory, create_body=create_body, header="#include <dlfcn.h>")
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    status = cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete", "failed")
    assert status["state"] == "complete", status["error"]


def test_added_file_that_an_awaited_child_reads_fails_the_run(start_paused_run, model_directory):
    init_body = 'self.flux = float(subprocess.getoutput(f"cat {DIRECTORY}/*.txt 2>&- || echo 1"))'
    write_flux_model(model_directory, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    run.assert_failure("flux.txt was added")


@pytest.mark.parametrize("is_link", [False, True])
def test_renamed_input_fails_the_run(start_paused_run, model_directory, is_link):
    init_body = (
        '[path] = DIRECTORY.glob("*.txt")'
        '; self.flux = np.loadtxt(path) * (1 if path.stem == "flux" else -1)'
    )
    write_flux_model(model_directory, init_body=init_body)
    path = model_directory / "flux.txt"
    if is_link:
        path.symlink_to("flux.dat")
        os.utime(path, (0, 0), follow_symlinks=False)
    path.write_text("1")
    run = start_paused_run()
    run.cluster.stop_nodes()
    path.rename(model_directory / "sink.txt")
    run.assert_failure("sink.txt was added")


def test_renamed_input_that_the_constructor_links_fails_the_run(start_paused_run, model_directory):
    init_body = (
        '[path] = DIRECTORY.glob("*.txt")'
        '; (link_path := pathlib.Path(tempfile.mkdtemp(dir=DIRECTORY), "input")).symlink_to(path)'
        '; flux = float(subprocess.check_output(["cat", link_path]))'
        '; self.flux = flux if path.stem == "flux" else -flux'
    )
    write_flux_model(model_directory, header="import tempfile", init_body=init_body)
    (model_directory / "flux.txt").write_text("1")
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").rename(model_directory / "sink.txt")
    run.assert_failure("input was added")


def test_edited_input_of_an_unreaped_child_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    init_body = (
        'self.reader = subprocess.Popen("exec cat <>flux.txt", shell=True, cwd=DIRECTORY,'
        " stdout=subprocess.PIPE); self.flux = float(self.reader.stdout.read())"
    )
    write_flux_model(model_directory, init_body=init_body)
    (model_directory / "flux.txt").write_text("1")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    run.assert_failure("flux.txt was edited")
