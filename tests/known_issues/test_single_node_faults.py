"""Faults of one node that refuse or fail a job which the other nodes could solve."""

import pytest
from support.harness import poll_until
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    known_issue,
    submit_to_node,
)


@known_issue("hang-20", is_race=True)
@pytest.mark.parametrize("reader", ["later_step", "optional_constructor", "compiled_create"])
def test_run_awaits_late_mount(start_cluster, model_directory, model_environment, tmp_path, reader):
    """The nodes restart without the target of the link flux.txt."""
    path = tmp_path / "flux.txt"
    path.write_text("1")
    (model_directory / "flux.txt").symlink_to(path)
    path_expression = '(DIRECTORY / "flux").with_suffix(".txt")'
    flux = f"np.loadtxt({path_expression})"
    if reader == "later_step":
        write_slab_python_model(model_directory, f"heat += {flux} if step_index >= 4 else 1")
    elif reader == "optional_constructor":
        init_body = f"self.flux = {flux} if {path_expression}.exists() else 0"
        write_slab_python_model(model_directory, "heat += self.flux", init_body)
    else:
        create_body = f"""if (access("{path}", F_OK) != 0) {{
                            config->report_error(config, "cannot read the flux");
                            return 1;
                          }}"""
        compile_slab_plugin(model_directory, create_body=create_body)
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    job = SLAB_JOB | {"cost": {"mode": "sleep", "step_cost_us": 5e5}}
    run_id = submit_to_node(cluster, 0, job)
    cluster.stop_nodes()
    path.unlink()
    cluster.start_nodes()
    has_failed = poll_until(
        lambda: cluster.get_status(run_id).get("state") == "failed", RECOVERY_TIMEOUT_S
    )
    assert_promise(not has_failed, cluster.get_status(run_id).get("error"))
