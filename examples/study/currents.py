"""Writes currents.nc: geostrophic currents from the observed density, with no motion at 1,000 m."""

import numpy as np
import xarray

ocean = xarray.open_dataset("/usr/share/ferret-vis/data/levitus_climatology.cdf")
ocean = ocean.rename(XAXLEVITR="lon", YAXLEVITR="lat", ZAXLEVITR="depth")
ocean = ocean.sel(lon=slice(275, 325), lat=slice(20, 52), depth=slice(0, 1000))
buoyancy = 9.81 * (2e-4 * ocean.TEMP - 7.6e-4 * ocean.SALT)
coriolis = 1.458e-4 * np.sin(np.radians(ocean.lat))
metres_per_degree = 111.2e3

# Thermal wind balance: f du/dz = -db/dy and f dv/dz = db/dx, with z upward.
shear = xarray.Dataset()
shear["u"] = -buoyancy.differentiate("lat")
shear["v"] = buoyancy.differentiate("lon") / np.cos(np.radians(ocean.lat))
integral = (shear / coriolis / metres_per_degree).fillna(0).cumulative_integrate("depth")
currents = (integral.sel(depth=1000, drop=True) - integral).where(buoyancy.notnull())
currents.to_netcdf("currents.nc")
