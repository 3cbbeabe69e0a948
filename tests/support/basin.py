"""Inputs of ocean-heat for a 3x3 basin with one level."""

import numpy as np


def upload_basin(cluster, **arrays):
    """Uploads the basin and `arrays` to node 0, and returns the table `model.inputs`."""
    arrays |= {
        "longitude": [10, 11, 12],
        "latitude": [40, 41, 42],
        "depth": [5],
        "initial_temperature": np.full((1, 3, 3), 10),
    }
    return {
        name: cluster.upload_array(np.ravel(values)) | {"shape": np.shape(values)}
        for name, values in arrays.items()
    }
