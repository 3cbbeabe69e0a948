# Several variables, and models in Python

A model with temperature and salinity was refused when it described two state fields, and one tolerance
covered both. A model also needed a C or Fortran compiler. The options below were compared by reasoning;
only the chosen ones were built, and none was timed.

## A tolerance for each variable

| Option | Verdict |
|---|---|
| A certificate for each variable | Needs a matrix of growth bounds from the model, and new wire and disk formats. |
| Weights equal to the ratio of the tolerances | The division rounds. Jumps need an upper bound of the distance and contradictions a lower bound, so both rounding arguments would change. |
| Weights that are powers of two | Chosen. The division is exact, and certificates stay as they are. A variable may get a tolerance up to twice as strict as requested. |

The job chooses the weights, but the growth bound is the model's. L = 1 in the plain norm can be false in a
weighted one: a model that copies temperature to salinity has L = 1,024 at the example's scales. Applying
`[tolerances]` to any library would thus certify wrong answers, so the model must read each scale.

## Python

| Option | Verdict |
|---|---|
| Link libpython | The daemon would need more than glibc, and one Python release. |
| A child process with pipes | Chosen second. Needs a protocol for the config and the states, and a new child after each fork of the client's solver pool. |
| Load libpython at run time, and build the model's table with ctypes | Chosen first, for its five C functions, and wrong: the interpreter got the client's libstdc++ and OpenSSL, and lost its own library path. conda's SciPy, `ssl` and netCDF4 failed to import. |

A node loads every model of its directory at start. The suffix is `.model.py`, so that it does not execute
scripts that adapters of executables keep there.
