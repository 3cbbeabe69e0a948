"""Temperature and salinity along an estuary, which mix between a river and the sea.

Each step replaces a cell by a weighted mean of itself, its neighbours and a surface value.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

State = dict[str, NDArray[np.float64]]

MAX_VALUE = 64.0
COARSE_STEP_RATIO = 50
UNITS = {"temperature": "degC", "salinity": "1e-3"}
# In the river, in the sea and at the surface.
BOUNDARY_VALUES = {"temperature": (6.0, 14.0, 20.0), "salinity": (0.0, 35.0, 0.0)}
SURFACE_WEIGHTS = {"temperature": 2e-4, "salinity": 1e-5}


class Model:
    version = "1"
    step_duration_s = 60
    value_range = (-MAX_VALUE, MAX_VALUE)
    coarse_relative_cost = 1 / COARSE_STEP_RATIO

    def __init__(self, config: Any) -> None:
        self.cell_count = config.get_integer("cells", 100, 2, 1_000_000)
        self.mixing_weight = config.get_number("mixing_weight", 2e-3, 0, 8e-3)
        config.add_coordinate("x", 500.0 * np.arange(self.cell_count), units="m")
        for name, units in UNITS.items():
            config.add_variable(name, {"x": self.cell_count}, units=units)
        self.min_scale = min(config.get_variable_scale(name) for name in UNITS)

    def get_initial_state(self) -> State:
        fractions = np.arange(1, self.cell_count + 1) / (self.cell_count + 1)
        return {
            name: river + (sea - river) * fractions * fractions
            for name, (river, sea, _) in BOUNDARY_VALUES.items()
        }

    def take_steps(self, state: State, step_count: int, step_size: float) -> State:
        for name, (river, sea, surface) in BOUNDARY_VALUES.items():
            padded = np.r_[river, state[name], sea]
            cells = state[name] = padded[1:-1]
            for _ in range(step_count):
                mixing = self.mixing_weight * (padded[:-2] + padded[2:] - 2 * cells)
                cells += step_size * (mixing + SURFACE_WEIGHTS[name] * (surface - cells))
        return state

    def advance_fine(self, state: State, first_step_index: int, step_count: int) -> State:
        return self.take_steps(state, step_count, 1)

    def advance_coarse(
        self, state: State, first_step_index: int, step_count: int
    ) -> tuple[State, float]:
        long_step_count = -(-step_count // COARSE_STEP_RATIO)
        step_size = step_count / long_step_count
        return self.take_steps(state, long_step_count, step_size), long_step_count

    def get_error_bounds(self, first_step_index: int, step_count: int) -> tuple[float, float]:
        # The variables are not coupled, so L = 1 for any scales. A step's last sum is rounded by
        # at most 2^-53 MAX_VALUE, and its other operations, which have small weights, by less.
        return 1, 2 * step_count * 2.0**-52 * MAX_VALUE / self.min_scale
