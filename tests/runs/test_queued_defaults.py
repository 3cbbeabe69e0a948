"""A queued continuation gets the keys of a later submission."""

from pathlib import Path

import pytest
from support.flux_model import fetch_values
from support.harness import Cluster, write_job
from support.model_builders import compile_slab_plugin

# `offset` is read only with a start state, and `initial_mass` only without one.
CREATE_BODY = r"""
  double start[2] = {0, 0};
  const int has_state = config->read_input(config->input_store, "initial_state", NULL) > 0;
  if (has_state) config->read_input(config->input_store, "initial_state", start);
  if (!has_state && config->first_step_index > 0 && REQUIRES_STATE) return 1;
  if (!has_state) config->get_number(config, "initial_mass", 0, 0, 1);
  increment = has_state ? config->get_number(config, "offset", start[0], 0, 1e9) : 1;
  if (config->get_boolean(config, "ramp", 0))
    increment += config->get_number(config, "origin", config->first_step_index, 0, 1e9);
"""
KEYS = {"steps": 8, "slices": 2, "tolerance": 0}
SLOW_COST = {"step_cost_us": 400_000, "mode": "sleep"}


def compile_model(directory: Path, requires_state: bool) -> None:
    header = f"static double increment;\n#define REQUIRES_STATE {int(requires_state)}"
    compile_slab_plugin(directory, "state[0] += step_count * increment;", CREATE_BODY, header)


@pytest.mark.parametrize("requires_state", [False, True])
def test_defaults_are_derived_at_the_start_and_inherited(
    cluster: Cluster, tmp_path: Path, requires_state: bool
) -> None:
    def submit_job(path: Path) -> str:
        return cluster.read_json("submit", path, "--request-id", str(path))["run_id"]

    compile_model(tmp_path / "slab", requires_state)
    model = {"source": "slab"}
    first_id = cluster.submit(write_job(tmp_path / "1.toml", **KEYS, model=model, cost=SLOW_COST))
    cluster.run("hold", first_id)
    second_path = tmp_path / "2.toml"
    write_job(second_path, **KEYS, model={"ramp": True}, continue_from=first_id)
    second_id = submit_job(second_path)
    third_path = write_job(tmp_path / "3.toml", **KEYS, model={}, continue_from=second_id)
    third_id = submit_job(third_path)
    assert cluster.get_status(second_id)["awaits_predecessor"]
    cluster.run("hold", third_id)
    cluster.run("release", first_id)

    # The first run ends at 8, so offset and origin are both 8 in the later ones.
    assert fetch_values(cluster, second_id, tmp_path)[-1] == 8 + 8 * 16
    assert submit_job(third_path) == third_id
    cluster.run("release", third_id)
    assert fetch_values(cluster, third_id, tmp_path)[-1] == 8 + 16 * 16
    for path, run_id in ((second_path, second_id), (third_path, third_id)):
        assert submit_job(path) == run_id
        (planned_job,) = cluster.read_json("plan", path)["jobs"]
        assert planned_job["problem_sha256"] == cluster.get_status(run_id)["problem_sha256"]


def test_key_of_the_initial_state_permits_a_perturbation(cluster: Cluster, tmp_path: Path) -> None:
    compile_model(tmp_path / "slab", requires_state=False)
    model = {"source": "slab", "initial_mass": 1, "offset": 1}
    ensemble = {"perturbation": {"count": 1, "amplitude": 0.25}}
    job_path = write_job(tmp_path / "job.toml", **KEYS, model=model, ensemble=ensemble)
    assert "unknown key model.offset" in cluster.run("submit", job_path, exit_code=2).stderr
    compile_slab_plugin(
        tmp_path / "slab",
        create_body='if (config->read_input(config->input_store, "initial_state", NULL) <= 0)'
        ' config->get_number(config, "initial_mass", 0, 0, 1);',
    )
    del model["offset"]
    write_job(job_path, **KEYS, model=model, ensemble=ensemble)
    assert round(fetch_values(cluster, cluster.submit(job_path), tmp_path)[-1]) == 8


def test_request_id_tells_a_given_key_from_its_provisional_default(
    cluster: Cluster, tmp_path: Path
) -> None:
    compile_model(tmp_path / "slab", requires_state=False)
    model = {"source": "slab"}
    first_id = cluster.submit(write_job(tmp_path / "1.toml", **KEYS, model=model, cost=SLOW_COST))
    cluster.run("hold", first_id)
    paths = [
        write_job(
            tmp_path / f"later-{index}.toml",
            **KEYS,
            name="later",
            model=keys,
            continue_from=first_id,
        )
        for index, keys in enumerate([{"ramp": True}, {"ramp": True, "origin": 8}])
    ]
    for path, other_path in (paths, reversed(paths)):
        for _ in range(2):
            cluster.run("submit", path, "--request-id", str(path))
        process = cluster.run("submit", other_path, "--request-id", str(path), exit_code=2)
        assert "another job" in process.stderr
