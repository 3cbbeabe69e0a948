"""An input file whose land `land_value` misreads."""

from pathlib import Path

import numpy as np
from support.netcdf_files import CommandSolver, make_dataset, read_flux, write_basin
from support.scenarios import assert_promise, known_issue


@known_issue("input-311")
def test_land_in_a_coastal_cell_is_no_flux_of_zero(tmp_path: Path) -> None:
    solver = CommandSolver(tmp_path)
    axes = {"lat": np.arange(40.0, 44), "lon": np.arange(10.0, 22)}
    values = np.zeros((4, 1)) + 80 + 45 * (axes["lon"] - 13)

    def read_coastal_flux(land: float) -> float:
        dataset = make_dataset(np.where(axes["lon"] < 13, land, values), **axes)
        flux = solver.write_input(dataset, units="W/m2", positive="down", land_value=0)
        inputs = write_basin(solver, np.where(axes["lon"] < 12, np.nan, 10), **axes)
        return float(read_flux(solver, inputs | {"surface_heat_flux": flux})[2])

    expected, actual = read_coastal_flux(np.nan), read_coastal_flux(0)
    assert expected == 80
    assert_promise(actual == expected, actual)
