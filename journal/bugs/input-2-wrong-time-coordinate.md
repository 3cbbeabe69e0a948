# input-2: the wrong variable dated the records

Found by an independent test of the NetCDF connector, run by a model. A scalar `month`, a record index or a
forecast's reference time replaced the real date, and a group's own `time` dimension crashed the client.

The first candidate won, and dimensions were compared by name, so the root group's shorter variable was read past its end.

Dimensions are now compared by ID. `choose_time_coordinate` ranks all candidates by their attributes, adds a forecast period
to a reference time, and refuses candidates of equal rank that disagree. Coordinates and bounds may be named by a path, and
a group inherits global attributes.

Preferring any auxiliary coordinate with `standard_name = "time"` was rejected: it is stale after a user corrects the
dimension's variable.

Cost: an initial temperature whose only time is a scalar reference time now starts on that date, not in the year 1.
`tests/netcdf/test_netcdf_stamps.py` shows each case.
