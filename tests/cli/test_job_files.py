"""Job files as people write them, and the refusal of invalid ones."""

import pytest
import xarray
from support.harness import write_job

CLEAN_JOB = 'steps = 200\nslices = 4\nschedule = "latency"\n[model]\ngrid = [8, 8, 4]\ndt_s = 600\n'


@pytest.mark.parametrize(
    "content",
    [
        CLEAN_JOB.replace("\n", "\r\n"),
        "\ufeff" + CLEAN_JOB,
        CLEAN_JOB.rstrip(),
        CLEAN_JOB.replace("= 200", "= 2e2").replace("= 600", "= 600.0"),
        CLEAN_JOB.replace("latency", "Latency"),
        "tolerance = 0.001 # °C\n" + CLEAN_JOB + "seed = 0\n",
    ],
    ids=["crlf", "byte-order-mark", "no-final-newline", "floats", "letter-case", "defaults"],
)
def test_spelling_does_not_change_problem(client, tmp_path, content):
    (tmp_path / "clean.toml").write_text(CLEAN_JOB)
    (tmp_path / "variant.toml").write_bytes(content.encode())
    clean, variant = client.read_json_lines(
        "run", "--in-process", tmp_path / "clean.toml", tmp_path / "variant.toml"
    )
    assert variant["problem_sha256"] == clean["problem_sha256"]


@pytest.mark.parametrize(
    ("keys", "expected_fragments"),
    [
        ({"slices": 5000, "steps": 9000}, ["slices", "5000", "4096"]),
        ({"slices": 20, "steps": 10}, ["slices=20", "steps=10"]),
        ({"tolerance": -1}, ["tolerance", "-1"]),
        ({"tolerence": 0.1}, ["tolerence"]),
        ({"priority": "high"}, ["priority", "high", "urgent"]),
        ({"model": 3}, ["model", "3"]),
        ({"model": {"grid": [8, 8, 4], "viscosity": 1}}, ["viscosity"]),
        ({"model": {"grid": [8, 8, 4], "dt_s": 90000}}, ["dt_s", "90000"]),
        ({"model": {"grid": [1000, 1000, 500]}}, ["grid", "1000"]),
        ({"model": {"name": "absent-model"}}, ["absent-model"]),
        ({"model": {"inputs": {"bathymetry": {"path": "a.nc", "variable": "b"}}}}, ["a.nc"]),
        ({"cost": {"mode": "idle"}}, ["cost.mode", "idle", "sleep"]),
        ({"continue_from": "0123456789abcdef"}, ["0123456789abcdef"]),
    ],
)
def test_invalid_job_refuses_whole_batch(cluster, make_job, keys, expected_fragments):
    invalid_job = make_job(**keys)
    process = cluster.run("submit", make_job(name="refused-batch"), invalid_job, exit_code=2)
    assert process.stdout == ""
    for fragment in [invalid_job.name, *expected_fragments]:
        assert fragment in process.stderr
    assert "refused-batch" not in [run["name"] for run in cluster.read_json("list")["runs"]]


@pytest.mark.parametrize(
    ("content", "expected_fragment"),
    [
        (b"steps = 200\nslices = = 4\n", "job.toml:2:"),
        (b"steps = 200\nslices = 4\ntolerance = nan\n", "tolerance=nan"),
        (b"steps = 200\nslices = 4\nname = 2030-01-01\n", "name is a date"),
        (CLEAN_JOB.encode("utf-16"), "UTF-8"),
        (b"", "steps"),
        (b"a = " + b"[" * 100_000, "job.toml:1:"),
        (b"#" * (2 << 20), "job.toml"),
    ],
    ids=["syntax", "nan", "date", "utf-16", "empty", "deep", "large"],
)
def test_malformed_file_is_refused_with_cause(client, tmp_path, content, expected_fragment):
    (tmp_path / "job.toml").write_bytes(content)
    process = client.run("serial", tmp_path / "job.toml", "--step", 0, exit_code=2)
    assert expected_fragment in process.stderr


def test_batch_shares_only_equal_inputs(cluster, tmp_path):
    """Jobs that differ in their directory, region or parameters are each what they are alone."""
    job_paths = []
    for depth_m in (500, 900):
        directory = tmp_path / str(depth_m)
        directory.mkdir()
        coordinates = {"latitude": range(20, 30), "longitude": range(10)}
        depths = xarray.DataArray(depth_m, coordinates, coordinates, attrs={"units": "m"})
        depths.to_dataset(name="depth").to_netcdf(directory / "relief.nc")
        for east, dt_s in [(9, 600), (9, 300), (5, 600)]:
            model = {
                "dt_s": dt_s,
                "region": {"longitude": [0, east]},
                "inputs": {"bathymetry": {"path": "relief.nc", "variable": "depth"}},
            }
            job_paths.append(write_job(directory / f"{east}-{dt_s}.toml", model=model))

    def get_digests(*paths):
        return [job["problem_sha256"] for job in cluster.read_json("plan", *paths)["jobs"]]

    digests = get_digests(*job_paths)
    assert digests == [get_digests(path)[0] for path in job_paths]
    assert len(set(digests)) == len(job_paths)


def test_missing_file_is_refused(client, tmp_path):
    assert "absent.toml" in client.run("run", tmp_path / "absent.toml", exit_code=2).stderr
