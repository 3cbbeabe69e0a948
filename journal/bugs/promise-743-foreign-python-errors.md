# The Python client raises errors of other libraries

**Found by** an independent test of the clients, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A coordinate as an input of its own name raised `ValueError`. | The temporary file needed that name twice. | The variable gets an unused name. |
| `continue_from = dataset.run_id[1]` raised `RecursionError`. | The array's coordinate `run_id` made it count as a `Run`. | Only a `run_id` that is text does, and an element of an array is its value. |
| `open_dataset("r.zarr")` raised `OSError` after the download. | It opens only NetCDF. | It refuses the path first, and names the functions for Zarr. |

**Cost.** None.

**Tests.** `python/tests/test_python_arrays.py`.
