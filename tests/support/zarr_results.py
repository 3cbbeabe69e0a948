"""Compares Zarr results with NetCDF ones, as xarray reads them."""

from pathlib import Path

import xarray


def open_zarr(path: Path | str, **options: object) -> xarray.Dataset:
    return xarray.open_dataset(path, engine="zarr", **({"consolidated": True} | options))


def assert_same_content(zarr_path: Path | str, netcdf_path: Path) -> None:
    """Compares all values, types and attributes, decoded and as stored."""
    for decode_cf, consolidated in [(True, True), (False, False)]:
        with (
            open_zarr(zarr_path, decode_cf=decode_cf, consolidated=consolidated) as actual,
            xarray.open_dataset(netcdf_path, decode_cf=decode_cf) as expected,
        ):
            xarray.testing.assert_identical(actual, expected)
            for name, variable in expected.variables.items():
                assert actual[name].dtype == variable.dtype, name
