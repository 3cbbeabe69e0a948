"""NumPy's values in a job that is given as a mapping."""

import numpy as np
import parareal
import pytest
from parareal._jobs import normalize_job


@pytest.mark.parametrize(
    "value",
    [
        np.timedelta64(3600 * 10**9, "ns"),
        np.array([1], "timedelta64[Y]"),
        np.datetime64("2021-01-01", "ns"),
        np.datetime64("NaT"),
        np.ma.masked,
        np.ma.array([[1.0, 2.0]], mask=[[False, True]]),
    ],
    ids=repr,
)
def test_value_that_would_change_its_meaning_is_refused(value):
    with pytest.raises(parareal.RefusedError, match="cannot hold"):
        normalize_job({"model": {"offset": value}})


def test_dates_and_unmasked_numbers_are_converted():
    model = {"date": np.datetime64("2021-01-02"), "grid": np.ma.array([8, 6]), "dt_s": np.int64(3)}
    expected_model = {"date": "2021-01-02", "grid": [8, 6], "dt_s": 3}
    assert normalize_job({"model": model})["model"] == expected_model
