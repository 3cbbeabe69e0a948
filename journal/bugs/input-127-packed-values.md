# Packed integers are rounded, and a packed array loses its valid range

**Found by** an independent test of suspected bugs and one of the clients, run by a model.

**Symptom.** int32 values with an int32 `add_offset` of 1.6e9 reached a model as multiples of 128. A `DataArray` gave water at 31 °C where its file
has flags.

**Cause.** Float was used unless a type was double. The Python client removed the packing, but kept the range in packed units.

**Fix.** Float applies only if a type is float and no operand is rounded by it. The client unpacks the range with the removed encoding.

**Test.** `tests/netcdf/test_declared_inputs.py`.
