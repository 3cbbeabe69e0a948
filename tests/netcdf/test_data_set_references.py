"""The cost of a data set's references."""

import re
from pathlib import Path

from support.data_sets import (
    import_forcing,
    write_forced_job,
    write_forcing,
)

DATA_SET_INPUTS = {"data_set": "forcing"}


def test_submission_writes_as_much_with_many_runs_on_its_data_set(start_cluster, tmp_path):
    cluster = start_cluster(3, "--solve-slots", 0)
    write_forcing(tmp_path, day_count=4)
    import_forcing(cluster, tmp_path)

    def read_written_bytes():
        text = Path(f"/proc/{cluster.nodes[0]['pid']}/io").read_text()
        return int(re.search(r"wchar: (\d+)", text)[1])

    def measure_submission_bytes(member_count):
        ensemble = {"values": {"tolerance": list(range(1, member_count + 1))}}
        job_path = write_forced_job(tmp_path, DATA_SET_INPUTS, steps=2, slices=1, ensemble=ensemble)
        start_bytes = read_written_bytes()
        cluster.run("submit", job_path)
        return read_written_bytes() - start_bytes

    # The register has up to 64 references.
    _, first_bytes, _, last_bytes = map(measure_submission_bytes, (64, 50, 400, 50))
    assert last_bytes < 1.25 * first_bytes
