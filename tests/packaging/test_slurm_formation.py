"""night.sbatch loses a host while its cluster forms."""

from collections.abc import Callable
from pathlib import Path

from support.harness import BINARY_DIRECTORY
from support.slurm import MOCKS, start_night


def test_night_starts_although_its_second_host_dies_before_the_third_joins(
    make_job: Callable[..., Path], tmp_path: Path
) -> None:
    # The run is unknown (exit code 2) once both nodes have the roster, which then settles.
    srun_script = """
        while [[ $1 != bash ]]; do shift; done
        SLURMD_NODENAME=host1 "$@" &
        SLURMD_NODENAME=host2 "$@" &
        until (($(parareal cluster status | grep -cw alive) == 2)); do sleep 0.1; done
        until parareal status 0000000000000000; (($? == 2)); do sleep 0.1; done
        sleep 1
        kill -KILL "$(< "$TMPDIR/host2.pid")"
        SLURMD_NODENAME=host3 "$@" &
        wait"""
    node_script = (
        f'echo $$ > "$TMPDIR/$SLURMD_NODENAME.pid"; exec {BINARY_DIRECTORY}/parareald "$@"'
    )
    mocks = MOCKS | {
        "srun": srun_script,
        "parareald": node_script,
        "scancel": 'kill $(cat "$TMPDIR"/host[13].pid)',
    }
    with start_night(tmp_path, mocks, [make_job(name="short")]) as process:
        assert process.wait(timeout=90) == 0
    assert (tmp_path / "results/short.nc").exists()
