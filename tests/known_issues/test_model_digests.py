"""Changes that a model's digest and a job's fingerprint miss."""

import pytest
from support import faults
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.paused_run import HEARTBEAT_OPTIONS, PausedRun, write_flux_model
from support.scenarios import assert_promise, known_issue


@known_issue("wrong-10")
def test_external_data_file_that_changes_only_later_steps_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "flux.txt"
    path.write_text("1")
    write_flux_model(model_directory, f'np.loadtxt("{path}")')
    run = PausedRun(start_cluster, model_environment, tmp_path)
    path.write_text("100")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("wrong-8")
@pytest.mark.parametrize("form", ["external_file", "renamed_input", "uncopied_input"])
def test_outdated_node_accepts_no_job(
    start_cluster, model_environment, model_directory, tmp_path, form
):
    other_directory = tmp_path / "other-models"
    pattern = 'f"{DIRECTORY}.txt"' if form == "external_file" else 'f"{DIRECTORY}/*.txt"'
    init_body = f"self.fluxes = {{path: np.loadtxt(path) for path in glob.glob({pattern})}}"
    init_body += '; config.get_input("archive")'
    step_body = (
        'heat += sum(-flux if "sink" in path else flux for path, flux in self.fluxes.items())'
    )
    for directory, flux in ((model_directory, 1), (other_directory, 100)):
        write_slab_python_model(directory, step_body, init_body, "import glob")
        directory.with_suffix(".txt").write_text(str(flux))
    (model_directory / "flux.txt").write_text("1")
    if form == "renamed_input":
        (other_directory / "sink.txt").write_text("1")
    last_index = 1 if form == "uncopied_input" else 2
    cluster = start_cluster(last_index + 1, *HEARTBEAT_OPTIONS, environment=model_environment)
    cluster.kill_node(last_index)
    cluster.configure_node(last_index, model_directory=str(other_directory))
    cluster.start_nodes()
    model = {"name": "slab"}
    if form == "uncopied_input":
        faults.mount_small_disks(cluster, 0, size_mib=400)
        faults.limit_blob_space(cluster, 0, free_mib=28)  # Under twice the input.
        model["inputs"] = {"archive": cluster.upload_array([0] * (2 << 20), last_index)}
    cluster.wait_until_connected()
    response = cluster.post_job(SLAB_JOB | {"model": model}, node_index=last_index)
    assert_promise(response.status != 200, "the outdated node accepted the job")


@known_issue("promise-29")
def test_continuation_survives_deletion_of_the_unread_initial_file(
    start_cluster, model_environment, model_directory, make_job
):
    init_body = (
        'if config.get_input("initial_state") is None: np.loadtxt(DIRECTORY / "initial.txt")'
    )
    write_slab_python_model(model_directory, init_body=init_body)
    (model_directory / "initial.txt").write_text("1 1")
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    (model_directory / "initial.txt").unlink()
    process = cluster.run("run", make_job(**SLAB_JOB, continue_from=first_id), exit_code=None)
    assert_promise(process.returncode == 0, process.stdout + process.stderr)


@known_issue("wrong-10")
def test_added_input_of_a_child_that_creates_files_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    script = "cd {DIRECTORY}; echo > setup.log; cat *.txt 2>&- || echo 1"
    init_body = f'self.flux = float(subprocess.getoutput(f"{script}"))'
    write_flux_model(model_directory, init_body=init_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("promise-29")
def test_continuation_finds_an_initial_file_with_a_computed_name(
    start_cluster, model_environment, model_directory, make_job
):
    init_body = 'if config.get_input("initial_state") is None: np.loadtxt(*DIRECTORY.glob("*.txt"))'
    write_slab_python_model(model_directory, init_body=init_body)
    (model_directory / "initial.txt").write_text("1 1")
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    process = cluster.run("run", make_job(**SLAB_JOB, continue_from=first_id), exit_code=None)
    assert_promise(process.returncode == 0, process.stdout + process.stderr)


@known_issue("wrong-10")
def test_continuation_fails_if_an_input_was_renamed_to_a_path_in_the_source(
    start_cluster, model_environment, model_directory, make_job
):
    init_body = 'config.get_input("initial_state"); list(map(np.loadtxt, DIRECTORY.glob("*.txt")))'
    write_slab_python_model(model_directory, init_body=init_body, header='BACKUP_PATH = "flux.bak"')
    (model_directory / "flux.txt").write_text("1")
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    (model_directory / "flux.txt").rename(model_directory / "flux.bak")
    process = cluster.run("run", make_job(**SLAB_JOB, continue_from=first_id), exit_code=None)
    assert_promise(process.returncode != 0, "the continuation completed without flux.txt")


LINKED_INPUT_HEADER = """
import tempfile

def create_backdated_link(path, link_path):
    os.symlink(path, link_path)
    os.utime(link_path, (0, 0), follow_symlinks=False)

def read_linked_flux(create_link, input_directory=DIRECTORY):
    [path] = input_directory.glob("*.txt")
    link_path = pathlib.Path(tempfile.mkdtemp(dir=DIRECTORY), path.name)
    create_link(path, link_path)
    return float(subprocess.check_output(["cat", link_path])) * (1 if path.stem == "flux" else -1)
"""


@known_issue("wrong-10")
def test_renamed_external_input_that_the_constructor_links_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    init_body = "self.flux = read_linked_flux(os.symlink, DIRECTORY.parent)"
    write_flux_model(model_directory, header=LINKED_INPUT_HEADER, init_body=init_body)
    (tmp_path / "flux.txt").write_text("1")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (tmp_path / "flux.txt").rename(tmp_path / "sink.txt")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("wrong-10")
@pytest.mark.parametrize("function_name", ["os.link", "create_backdated_link"])
def test_constructor_may_read_a_link_in_a_random_directory(
    start_cluster, model_environment, model_directory, make_job, function_name
):
    init_body = f"read_linked_flux({function_name})"
    write_slab_python_model(model_directory, header=LINKED_INPUT_HEADER, init_body=init_body)
    (model_directory / "flux.txt").write_text("1")
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    process = cluster.run("run", make_job(**SLAB_JOB), exit_code=None)
    assert_promise(process.returncode == 0, process.stdout + process.stderr)


@known_issue("wrong-10")
def test_copy_of_a_cache_may_predate_an_unrelated_edit_of_the_source(
    start_cluster, model_environment, model_directory, make_job, tmp_path
):
    init_body = (
        'path = DIRECTORY / "cache.txt"; np.loadtxt(DIRECTORY / "flux.txt")'
        "; path.exists() or path.write_text(str(time.time())); path.read_text()"
    )
    write_slab_python_model(model_directory, init_body=init_body)
    (model_directory / "flux.txt").write_text("1")
    cluster = start_cluster(2, environment=model_environment)
    cluster.complete_run(make_job(**SLAB_JOB))
    cluster.stop_nodes()
    (model_directory / "cache.txt").rename(tmp_path / "cache.txt")
    write_flux_model(model_directory, "1", init_body=init_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (tmp_path / "cache.txt").rename(model_directory / "cache.txt")
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("wrong-10")
def test_initial_file_may_change_if_the_solver_rejects_constant_states(
    start_cluster, model_environment, model_directory, tmp_path
):
    members = """
    def __init__(self, config):
        config.add_variable("heat", {"x": 64})

    def get_initial_state(self):
        return {"heat": np.arange(64) + np.loadtxt(DIRECTORY / "initial.txt")}
"""
    flux = "1 / float(min(np.diff(heat)))"
    write_flux_model(model_directory, flux, first_step_index=0, members=members)
    (model_directory / "initial.txt").write_text("0")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (model_directory / "initial.txt").write_text("5")
    message, _ = run.finish_run()
    assert_promise(not message, message)
