# input-11: land filled with a plausible constant

**Found by.** Generated input files. Land that held an undeclared -1 was accepted, so water started at -1 °C wherever the bathymetry's coast lay further inland.

**Fix.** The rule for zeros on the job's land now covers any constant. It needs several rows and columns, and no occurrence in interior water, so that uniform and zonal fields pass.

**Not fixed, and stated as assumptions** in docs/netcdf.md, because a correct file can have the same bytes:

- Without a bathymetry, a plateau of -1 looks like water under sea ice. Refusing every plateau would refuse most polar surface temperatures.
- A trailing mean with mid-month stamps, and without bounds or history, looks like monthly means. Requiring a key would undo the default for ordinary files.
