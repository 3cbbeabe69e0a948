"""A key that states its default gives the same job."""

from pathlib import Path

from support.harness import Cluster, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin


def test_stated_defaults_give_the_same_problem_and_run(cluster: Cluster, tmp_path: Path) -> None:
    compile_slab_plugin(tmp_path)
    keys = SLAB_JOB | {"model": {"source": "slab.so"}, "scheme": {"method": "sequential"}}
    job_path = write_job(tmp_path / "job.toml", **keys)
    status = cluster.read_json("submit", job_path, "--request-id", "stated-defaults")
    cluster.run("wait", status["run_id"])
    keys |= {"keep_every_slices": 1, "create_timeout_s": 600, "slots_per_solve": 1}
    write_job(job_path, **keys | {"scheme": {"method": "Sequential"}})
    repeated = cluster.read_json("submit", job_path, "--request-id", "stated-defaults")
    assert repeated["run_id"] == status["run_id"]
    (plan,) = cluster.read_json("plan", job_path)["jobs"]
    assert plan["problem_sha256"] == status["problem_sha256"]
