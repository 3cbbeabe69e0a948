# The Python adapter corrupts a gang's result, and drops masks, NaN and records

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** A read of an input in a thread, during `tile.pad`, gave a result 27 to 57 from the serial solve at a bound of 0. A masked cell became a number. `compute_max` lost
a NaN in a gang. 400 steps completed on 250 records.

**Cause.** Only reads took the channel's lock. `np.asarray` drops a mask. The reduction ranked a NaN with the sign bit lowest. A slice was clipped as for a list.

**Fix.** One lock covers every use of the socket and the transfer buffer, including the wait for the next call. `convert_array` refuses masked values. The NaN is made canonical,
and a limit beyond the input raises `IndexError`.

**Rejected.** Replacing masked values by NaN. In `pad`, a comparison could have turned that into other finite bits than a stored run has, and the error would not name the mask.
`compute_max` still ignores masked values, as `np.max` did, now also in a tile that has no others.

**Cost.** A model that returns masked arrays, or relies on clipping, now fails with a message that names the remedy.

**Test.** `tests/models/test_python_adapter.py` plays the service, so the race is forced.
