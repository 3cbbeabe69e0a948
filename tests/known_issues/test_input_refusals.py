"""Refusals of input files that a program cannot follow."""

import numpy as np
from support.netcdf_files import STILL_LAYER, make_input, make_records
from support.scenarios import assert_promise, known_issue


@known_issue("input-10")
def test_json_lists_a_missing_key_whose_first_choice_fails(client, make_job, tmp_path):
    """The first choice, a period of 1 hour, makes these daily energies implausible."""
    stamps = np.datetime64("2019-01-01T00") + np.arange(4)
    dataset = make_records(stamps, 86400 * np.arange(300, 304), units="J m-2", positive="down")
    dataset.to_netcdf(tmp_path / "input.nc")
    model = STILL_LAYER | {"inputs": {"surface_heat_flux": make_input(time_stamp="start")}}
    process = client.run("inputs", make_job(model=model), "--json", exit_code=2)
    assert "period_s = 3600" in process.stderr
    assert_promise("missing_keys" in process.stdout, "the command prints no report")
