"""A chain of launches equals the same launches in one directory, or is refused."""

import json
import random
import shutil
import subprocess
from pathlib import Path

import pytest
from support.command_models import read_files
from support.harness import Client, Cluster
from support.shell_models import run_chain, run_serial, write_job

# Names its restart after the year, and opens the pattern's last match.
LAST_MATCH_SCRIPT = """total=0
for name in restart_*; do [ -f $name ] && read total < $name; done
echo $((total + $2 - $1)) > restart_$(($2 / 12 + OFFSET))"""

# Writes one file in the first step of each year, and reads the previous year's in the last.
PREVIOUS_YEAR_SCRIPT = """total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do
  year=$((2000 + step / 12)); step=$((step + 1)); total=$((total + 1)); previous=0
  [ $((step % 12)) != 1 ] || echo $total > restart_$year
  if [ $((step % 12)) = 0 -a -f restart_$((year - 1)) ]; then
    read previous < restart_$((year - 1))
  fi
  ACTION
done; echo $total > restart_total"""


def make_random_script(generator: random.Random, step_count: int) -> str:
    """Its files are written at random steps, and read much later if they exist."""
    total_name = generator.choice(["total", "step_$STEP", "time_$((STEP * 3600))"])
    script = f"STEP=$1; total=1; [ $1 = 0 ] || read total < restart/{total_name}\n"
    script += "while [ $STEP != $2 ]; do STEP=$((STEP + 1)); total=$((total * 3 % 1009)); late=0\n"
    prefix = generator.choice(["part_", "part_00", "year_200"])
    for index in range(4):
        path = f"restart/{prefix}{index}"
        write_step = generator.randint(1, step_count - 5)
        read_step = generator.randint(write_step + 4, step_count)
        variable = generator.choice(["total", "late"])  # Only the outputs have the second.
        script += f"[ $STEP != {write_step} ] || echo $total > {path}\n"
        script += f"if [ $STEP = {read_step} -a -f {path} ]; then read value < {path}\n"
        script += f"  {variable}=$(({variable} + value)); fi\n"
    return script + f"echo $total $late > out_$STEP; done; echo $total > restart/{total_name}"


@pytest.mark.parametrize("seed", range(6))
def test_chain_of_runs_equals_the_same_launches_in_one_directory(seed: int, tmp_path: Path) -> None:
    generator = random.Random(seed)
    slice_counts = [generator.randint(1, 4) for _ in range(2)]
    slice_counts.append(10 - sum(slice_counts))
    script = make_random_script(generator, 20)
    keys = {"state": ["restart/*"], "outputs": ["out_*"]}
    first_count = slice_counts[0]
    job_path = write_job(
        tmp_path, script, {"restart/.keep": ""}, 2 * first_count, first_count, **keys
    )
    jobs = [{"steps": 2 * count, "slices": count, "step_multiple": 2} for count in slice_counts[1:]]
    last_process = run_chain(job_path, jobs)[-1]
    assert last_process.returncode == 0, last_process.stderr

    manual = Path(shutil.copytree(tmp_path / "model", tmp_path / "manual"))
    slice_directories = sorted(tmp_path.glob("run_*/slice_*"))
    assert len(slice_directories) == 10
    for index, directory in enumerate(slice_directories):
        subprocess.run(["./run.sh", str(2 * index), str(2 * index + 2)], cwd=manual, check=True)
        assert read_files(directory / "state", "restart/*") == read_files(manual, "restart/[!.]*")
        assert read_files(directory / "outputs", "*") == read_files(manual, "out_*")
        for path in manual.glob("out_*"):
            path.unlink()


def test_output_that_depends_on_an_old_restart_file_is_right(tmp_path: Path) -> None:
    script = PREVIOUS_YEAR_SCRIPT.replace("ACTION", "echo $((total - previous)) > out_$step")
    run_serial(write_job(tmp_path, script, {}, 48, 12, state=["restart_*"], outputs=["out_*"]))
    assert (tmp_path / "result/slice_00011/outputs/out_48").read_text() == "23\n"


def test_continuation_gets_the_old_restart_files_of_its_predecessor(tmp_path: Path) -> None:
    script = PREVIOUS_YEAR_SCRIPT.replace("ACTION", "total=$((total + previous))")
    job_path = write_job(tmp_path, script, {}, 20, 5, state=["restart_*"])
    run_chain(job_path, [{"steps": 4, "slices": 2}])
    assert (tmp_path / "run_1/slice_00001/state/restart_total").read_text() == "25\n"


@pytest.mark.parametrize("required_name", ["", "restart_.ice", "restart_0"])
def test_slice_that_opens_an_old_restart_file_by_mistake_is_refused(
    required_name: str, tmp_path: Path
) -> None:
    """The last match is restart_9 once restart_10 exists."""
    script = LAST_MATCH_SCRIPT.replace("$2 / 12 + OFFSET", "($2 + 11) / 12")
    if required_name:
        script += (
            f"\nif [ $1 = 0 ]; then echo 0 > {required_name}; else read x < {required_name}; fi"
        )
    error = run_serial(write_job(tmp_path, script, {}, 144, 12, state=["restart_*"]), exit_code=2)
    assert "steps 108 to 132 with a restart at step 120 differ" in error


@pytest.mark.parametrize("needs_old_file", [False, True])
def test_continuation_of_one_slice_that_opens_an_old_restart_file_is_refused(
    needs_old_file: bool, tmp_path: Path
) -> None:
    script = "[ $2 -le 132 ] || exit 3\n" + LAST_MATCH_SCRIPT.replace("OFFSET", "0")
    if needs_old_file:
        script += "\nif [ $1 = 0 ]; then echo 1 > restart_.ice; else read ice < restart_.ice; fi"
    job_path = write_job(tmp_path, script, {}, 108, 9, state=["restart_*"])
    processes = run_chain(job_path, [{"steps": 12, "slices": 1, "step_multiple": 12}] * 2)
    assert (tmp_path / "run_1/slice_00000/state/restart_10").read_text() == "120\n"
    assert "reads an older restart file instead of restart_10" in processes[-1].stderr


def test_restart_files_keep_their_order_in_time_across_runs(tmp_path: Path) -> None:
    """The model writes three files in turn, and opens the newest. One has an initial version."""
    script = """newest=restart_0
for name in restart_*; do [ $name -nt $newest ] && newest=$name; done
read total < $newest; echo $((total + $2 - $1)) > restart_$((($2 / 2 + 1) % 3))"""
    job_path = write_job(tmp_path, script, {"restart_0": "0\n"}, 4, 2, state=["restart_*"])
    jobs = [{"steps": 2 * count, "slices": count, "step_multiple": 2} for count in (1, 3)]
    process = run_chain(job_path, jobs)[-1]
    assert process.returncode == 0, process.stderr
    assert read_files(tmp_path / "run_2/slice_00002/state", "*") == {
        "restart_0": b"10\n",
        "restart_1": b"12\n",
        "restart_2": b"8\n",
        ".parareal_carried": b'1 "restart_2"\n2 "restart_0"\n',
    }


@pytest.mark.parametrize("offset", [10, 2000])
def test_model_that_opens_its_latest_restart_file_completes_in_short_launches(
    offset: int, tmp_path: Path
) -> None:
    script = "[ $(($2 - $1)) -le 24 ] || exit 3\n" + LAST_MATCH_SCRIPT.replace(
        "OFFSET", str(offset)
    )
    run_serial(write_job(tmp_path, script, {}, 144, 12, state=["restart_*"]))
    assert (tmp_path / f"result/slice_00011/state/restart_{offset + 12}").read_text() == "144\n"


def test_restart_file_that_is_rewritten_within_its_year_is_not_compared_later(
    tmp_path: Path,
) -> None:
    """One launch across New Year leaves an earlier version of the old year's file than two do."""
    script = LAST_MATCH_SCRIPT.replace("OFFSET", "2000")
    script += "\nfor s in 1 13; do [ $1 -lt $s -a $s -le $2 ] && echo $s > mean_$s; done; :"
    run_serial(write_job(tmp_path, script, {}, 20, 4, state=["restart_*"], outputs=["mean_*"]))
    assert (tmp_path / "result/slice_00003/state/restart_2001").read_text() == "20\n"


def test_late_dependence_on_a_file_that_is_named_after_its_step_is_right(tmp_path: Path) -> None:
    script = """total=0; [ $1 = 0 ] || read total < restart_$1
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $step != 20 -o ! -f restart_8 ] || total=$((total + 100))
  [ $step != 8 ] || echo $total > restart_8
done; echo $total > restart_$2"""
    run_serial(write_job(tmp_path, script, {}, 24, 12, state=["restart_*"]))
    assert (tmp_path / "result/slice_00011/state/restart_24").read_text() == "124\n"


@pytest.mark.parametrize(
    ("script", "pattern", "repeated_slice_count"),
    [
        ("echo $2 > restart_$2", "restart_{{end_step}}", 0),
        ("echo $2 > restart_total; [ $1 != 0 ] || echo 1 > restart_grid", "restart_*", 12),
        ("echo $2 > restart_$2", "restart_*", 12),
    ],
)
def test_sampled_run_compares_every_restart_only_with_carried_files(
    script: str, pattern: str, repeated_slice_count: int, tmp_path: Path
) -> None:
    run_chain(
        write_job(tmp_path, script, {}, 12, 6, state=[pattern], check_every_restart=False), []
    )
    certificates = json.loads((tmp_path / "run_0/run.json").read_text())["slices"]
    assert sum(entry["work"] for entry in certificates[1:]) == 2 * (5 + repeated_slice_count)


def test_model_may_keep_its_preceding_restart_file_under_another_name(tmp_path: Path) -> None:
    script = "total=0; [ $1 = 0 ] || { read total < restart.txt; mv restart.txt restart.old; }\n"
    script += "echo $((total + $2 - $1)) > restart.txt"
    job_path = write_job(tmp_path, script, {}, state=["restart.*"])
    (tmp_path / "model/command.bundle.toml").write_text('programs = ["mv"]')
    run_serial(job_path)
    final_state = read_files(tmp_path / "result/slice_00003/state", "restart*")
    assert final_state == {"restart.old": b"6\n", "restart.txt": b"8\n"}


def test_serial_checks_a_slice_before_the_last(client: Client, tmp_path: Path) -> None:
    script = LAST_MATCH_SCRIPT.replace("OFFSET", "0")
    job_path = write_job(tmp_path, script, {}, 240, 20, state=["restart_*"])
    arguments = ["serial", job_path, "--step", 126, "--restart", tmp_path / "restart"]
    assert "restarting changes" in client.run(*arguments, exit_code=2).stderr


def test_model_that_hangs_without_a_carried_file_completes(
    cluster: Cluster, tmp_path: Path
) -> None:
    script = "echo $2 > restart_total; [ $1 != 0 ] || echo 1 > restart_grid\n"
    script += "[ -f restart_grid ] || sleep 600"
    job_path = write_job(tmp_path, script, {}, state=["restart_*"])
    job_path.write_text(f"solve_timeout_s = 6\n{job_path.read_text()}")
    cluster.complete_run(job_path)


def test_continuation_may_end_where_the_model_cannot_restart(tmp_path: Path) -> None:
    """Like ROMS, the model restarts exactly only at even steps."""
    script = """total=0; [ $1 = 0 ] || read total < restart_total
if [ $1 = 0 ]; then echo 0 > restart_grid; else read grid < restart_grid || exit 3; fi
echo $((total + $2 - $1 + $1 % 2)) > restart_total"""
    job_path = write_job(tmp_path, script, {}, state=["restart_*"])
    run_chain(job_path, [{"steps": 3, "slices": 1, "step_multiple": 2}])
    assert (tmp_path / "run_1/slice_00000/state/restart_total").read_text() == "11\n"
