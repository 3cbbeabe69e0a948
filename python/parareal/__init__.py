"""Client of a parareal cluster.

import parareal

run = parareal.Client().submit_job("gulf-stream.toml")
for accepted in run.iterate_slices():
    print(accepted.slice_index, accepted.error_bound)
dataset = run.open_dataset("gulf-stream.nc")
"""

from parareal._version import __version__
from parareal.client import Client
from parareal.ensemble import Ensemble
from parareal.errors import (
    ClusterUnavailableError,
    ConfigurationError,
    PararealError,
    RefusedError,
    RunFailedError,
    SubmissionWarning,
)
from parareal.inputs import inspect_inputs
from parareal.records import (
    AcceptedSlice,
    DataSet,
    Delivery,
    Demand,
    EnsembleMember,
    EnsembleStatus,
    LogEntry,
    RunStatus,
    Token,
)
from parareal.run import Run

__all__ = [
    "AcceptedSlice",
    "Client",
    "ClusterUnavailableError",
    "ConfigurationError",
    "DataSet",
    "Delivery",
    "Demand",
    "Ensemble",
    "EnsembleMember",
    "EnsembleStatus",
    "LogEntry",
    "PararealError",
    "RefusedError",
    "Run",
    "RunFailedError",
    "RunStatus",
    "SubmissionWarning",
    "Token",
    "__version__",
    "inspect_inputs",
]
