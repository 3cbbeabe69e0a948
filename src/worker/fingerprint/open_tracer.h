// The constants that open_tracer.c shares with the readers of its log and of its file attribute.
#pragma once

// The environment variable with the log's path, which python_adapter.py also names.
#define PARAREAL_LOG_VARIABLE "PARAREAL_OPEN_LOG"
// The log's file mode selects what all traced processes log: each opened file, or each created one.
#define PARAREAL_LOG_MODE_CONSTRUCTOR 01600
#define PARAREAL_LOG_MODE_SOLVER 01640
// The logged flags of the target of a rename.
#define PARAREAL_RENAME_FLAGS (O_CREAT | O_TRUNC)
// See FileOrigin.
#define PARAREAL_ORIGIN_ATTRIBUTE "user.parareal.origin"
#define PARAREAL_RUNNING_SOLVER_ORIGIN "running solver"
