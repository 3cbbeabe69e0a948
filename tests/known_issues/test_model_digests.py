"""Changes that a model's digest and a job's fingerprint miss."""

import numpy as np
from model_builders import SLAB_JOB, write_slab_python_model
from paused_run import PausedRun, write_flux_model

from .support import RECOVERY_TIMEOUT_S, assert_promise, known_issue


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
def test_node_that_lacks_a_data_file_accepts_no_job(
    start_cluster, model_environment, model_directory, make_job, tmp_path
):
    other_directory = tmp_path / "other-models"
    init_body = 'self.flux = sum(np.memmap(path, float)[0] for path in DIRECTORY.glob("*.f64"))'
    for directory in (model_directory, other_directory):
        write_slab_python_model(directory, "heat += self.flux", init_body)
    np.ones(1).tofile(model_directory / "flux.f64")
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_nodes()
    cluster.wait_until_connected()
    arguments = ["submit", make_job(**SLAB_JOB), "--retry-timeout", RECOVERY_TIMEOUT_S]
    process = cluster.make_client(2).run(*arguments, exit_code=None)
    assert_promise(process.returncode != 0, "the outdated node accepted the job")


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
