"""Gray-Scott reaction and diffusion on a periodic grid: a NumPy model that is split in space.

Its patterns amplify small errors, so it has neither a coarse solver nor an error bound.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

State = dict[str, NDArray[np.float64]]


class Model:
    version = "1"
    step_duration_s = 3600
    permits_daily_sampling = True

    def __init__(self, config: Any) -> None:
        self.size = config.get_integer("size", 400, 8, 2000)
        self.start_date = config.get_text("start_date", "2030-01-01")
        self.removal_rate = config.get_number("removal_rate", 0.06, 0, 0.1)
        self.feed_rate = config.get_input("feed_rate")
        if self.feed_rate is None:
            self.feed_rate = np.tile(np.linspace(0.03, 0.05, self.size), (self.size, 1))
        if self.feed_rate.shape != (self.size, self.size):
            raise ValueError(f"feed_rate has shape={self.feed_rate.shape}; expected size x size")
        grid = {"y": self.size, "x": self.size}
        config.add_variable("substrate", grid, units="1")
        config.add_variable("catalyst", grid, units="1")
        config.add_derived_variable("reaction_rate", grid, units="h-1")

    def get_initial_state(self) -> State:
        is_seeded = np.add.outer(*2 * [np.arange(self.size) % 50 < 6], dtype=int) == 2
        return {"substrate": 1 - 0.5 * is_seeded, "catalyst": 0.25 * is_seeded}

    def advance_tile(
        self, state: State, first_step_index: int, step_count: int, tile: Any
    ) -> State:
        values = np.stack([state["substrate"], state["catalyst"]])
        feed_rate = self.feed_rate[tile.index]
        for _ in range(step_count):
            padded = tile.pad(values, mode="wrap")  # One exchange for both variables.
            along_y = padded[:, :-2, 1:-1] + padded[:, 2:, 1:-1]
            along_x = padded[:, 1:-1, :-2] + padded[:, 1:-1, 2:]
            laplacian = along_y + along_x - 4 * values
            substrate, catalyst = values
            rate = substrate * catalyst * catalyst
            substrate += 0.16 * laplacian[0] - rate + feed_rate * (1 - substrate)
            catalyst += 0.08 * laplacian[1] + rate - (feed_rate + self.removal_rate) * catalyst
        return {"substrate": values[0], "catalyst": values[1]}

    def derive_variables(self, state: State, step_index: int, tile: Any) -> State:
        return {"reaction_rate": state["substrate"] * state["catalyst"] * state["catalyst"]}
