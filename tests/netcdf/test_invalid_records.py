"""An invalid record of a split input fails only the solves that load it."""

import re

import pytest


@pytest.mark.parametrize("is_splitting", [False, True])
def test_invalid_forcing_record_fails_no_earlier_slice(start_cluster, is_splitting):
    cluster = start_cluster(3)

    def upload_array(values, *shape):
        return cluster.upload_array(values) | {"shape": shape}

    inputs = {
        "surface_temperature_times": upload_array([month / 12 for month in range(12)], 12),
        "surface_temperature_range": upload_array([10, 21], 2),
        "longitude": upload_array(range(16), 16),
        "latitude": upload_array(range(20, 32), 12),
        "depth": upload_array([5, 15], 2),
        "initial_temperature": upload_array([15] * 384, 2, 12, 16),
    }
    for month in range(12):  # July is outside the range. Only the slices from 18 on load it.
        name = f"surface_temperature.part{month}".removesuffix(".part0")
        inputs[name] = upload_array([35 if month == 6 else 10 + month] * 192, 1, 12, 16)
    job = {"steps": 48000, "slices": 40, "model": {"dt_s": 600, "inputs": inputs}}
    job |= {"splitting": is_splitting, "cost": {"mode": "sleep", "step_cost_us": 300}}
    message = cluster.wait_for_state(cluster.submit_by_http(job), "failed")["error"]["message"]
    assert int(re.search(r"slice_index=(\d+)", message)[1]) >= 18, message
