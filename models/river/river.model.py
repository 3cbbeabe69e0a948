"""The temperature along a river, which follows an hourly air temperature [hour][x] of any length.

Each step replaces a cell by a weighted mean of itself, its upstream neighbour and the air.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

State = dict[str, NDArray[np.float64]]

STEPS_PER_RECORD = 6
FLOW_WEIGHT = 0.3
AIR_WEIGHT = 0.01


class Model:
    version = "1"
    step_duration_s = 3600 / STEPS_PER_RECORD

    def __init__(self, config: Any) -> None:
        self.air_temperature = config.open_input("air_temperature")
        if self.air_temperature is None:
            raise ValueError("model.inputs.air_temperature is missing")
        record_count, self.cell_count = self.air_temperature.shape
        step_indexes = STEPS_PER_RECORD * np.arange(record_count + 1)
        config.declare_record_steps("air_temperature", step_indexes[:-1], step_indexes[1:])
        config.add_variable("temperature", {"x": self.cell_count}, units="degC")

    def get_initial_state(self) -> State:
        return {"temperature": np.full(self.cell_count, 10.0)}

    def advance_fine(self, state: State, first_step_index: int, step_count: int) -> State:
        cells = state["temperature"]
        for step_index in range(first_step_index, first_step_index + step_count):
            if step_index == first_step_index or step_index % STEPS_PER_RECORD == 0:
                air = self.air_temperature[step_index // STEPS_PER_RECORD]
            cells += AIR_WEIGHT * (air - cells) - FLOW_WEIGHT * np.diff(cells, prepend=cells[0])
        return state
