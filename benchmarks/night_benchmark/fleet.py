"""The machines of a local night: when they join and leave, and their capacity over time."""

import argparse
import contextlib
import itertools
import math
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from night_benchmark.client import Document
from night_benchmark.timing import CapacityChange

# `cluster up` chooses these for the host.
HOST_KEYS = ("isolation", "bundle_cache_directory")


@dataclass
class Machine:
    """A position in the fleet. A replacement is a new node with the same slots and speed."""

    slot_count: int
    cost_scale: float
    is_permanent: bool = False
    name: str = ""
    pid: int = 0
    process: subprocess.Popen[bytes] | None = None  # Of a compute node.
    is_live: bool = False
    has_notice: bool = False

    def get_speed_sum(self) -> float:
        return self.slot_count / self.cost_scale

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)
        elif self.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)


def compute_cost_scales(node_count: int, speed_spread: float) -> list[float]:
    """The speeds, 1 / scale, are evenly spaced over a factor of `speed_spread` and have mean 1."""
    increment = (speed_spread - 1) / max(node_count - 1, 1)
    speeds = [1 + increment * index for index in range(node_count)]
    random.Random(0).shuffle(speeds)
    mean_speed = sum(speeds) / node_count
    return [mean_speed / speed for speed in speeds]


class Fleet:
    """`cluster up` starts the storage machines' nodes, and this class the others. Thread-safe."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        scales = compute_cost_scales(options.nodes, options.speed_spread)
        storage_count = options.storage_nodes or options.nodes
        self.storage_machines = [
            Machine(options.storage_slots, scale, is_permanent=bool(options.storage_nodes))
            for scale in scales[:storage_count]
        ]
        self.compute_machines = list(
            map(Machine, itertools.cycle(options.slots), scales[storage_count:])
        )
        self.machines = self.storage_machines + self.compute_machines
        self.capacity_changes: list[CapacityChange] = []  # Since start_night.
        self.replacement_count = 0
        self._options = options
        self._directory = directory
        self._generator = random.Random(options.first_seed)
        self._name_indexes = itertools.count()
        self._addresses: list[str] = []
        self._start_time_s = time.monotonic()
        self._lock = threading.RLock()
        self._night_ended = threading.Event()

    def get_speed_sum(self) -> float:
        return sum(machine.get_speed_sum() for machine in self.machines)

    def add_storage_nodes(self, nodes: list[Document]) -> None:
        self._addresses = [node["address"] for node in nodes] if self.compute_machines else []
        for machine, node in zip(self.storage_machines, nodes, strict=True):
            machine.name, machine.pid, machine.is_live = node["name"], node["pid"], True

    def start_compute_nodes(self) -> None:
        for machine in self.compute_machines:
            self._start_node(machine)

    def start_night(self, floor_s: float) -> None:
        """Schedules the late joins and the replacements, at random times within `floor_s`."""
        options, generator = self._options, self._generator
        with self._lock:
            self._start_time_s, self._night_ended = time.monotonic(), threading.Event()
            self.capacity_changes = [CapacityChange(0, self._get_live_speed_sum())]
            self.replacement_count = 0
            for machine in self.compute_machines:
                if not machine.is_live:
                    delay_s = generator.uniform(0, options.join_fraction * floor_s)
                    self._schedule(delay_s, partial(self._start_node, machine))
            replacement_count = self._count_machines(options.replace_fraction)
            for index in range(replacement_count):
                has_notice = index < round(options.notice_fraction * replacement_count)
                self._schedule(
                    generator.uniform(0, floor_s), partial(self._replace_node, has_notice)
                )

    def end_night(self) -> None:
        """Cancels the scheduled events, and resumes the paused nodes."""
        with self._lock:
            self._night_ended.set()
            for machine in self.machines:
                machine.send_signal(signal.SIGCONT)

    def inject_faults(self) -> tuple[list[str], list[str]]:
        """Returns the names of the killed nodes and of the paused ones."""
        options = self._options
        with self._lock:
            kill_count = self._count_machines(options.kill_fraction)
            machines = self._draw_machines(
                kill_count + self._count_machines(options.pause_fraction)
            )
            self._end_capacity(machines[kill_count:], signal.SIGSTOP)
            self.destroy_nodes(machines[:kill_count])
            if options.return_delay_s is not None:
                for machine in machines[:kill_count]:
                    self._schedule(options.return_delay_s, partial(self._start_node, machine))
            names = [machine.name for machine in machines]
            return names[:kill_count], names[kill_count:]

    def destroy_nodes(self, machines: list[Machine]) -> None:
        """Kills them at once. A compute node loses its disk too."""
        with self._lock:
            self._end_capacity(machines, signal.SIGKILL)
            for machine in machines:
                if machine.process:
                    machine.process.wait()
                    shutil.rmtree(self._directory / machine.name, ignore_errors=True)
                machine.pid, machine.process = 0, None

    def _get_live_speed_sum(self) -> float:
        return sum(machine.get_speed_sum() for machine in self.machines if machine.is_live)

    def _record_capacity(self) -> None:
        time_s = time.monotonic() - self._start_time_s
        self.capacity_changes.append(CapacityChange(time_s, self._get_live_speed_sum()))

    def _end_capacity(self, machines: list[Machine], signal_number: int) -> None:
        for machine in machines:
            machine.send_signal(signal_number)
            machine.is_live = False
        self._record_capacity()

    def _schedule(self, delay_s: float, action: Callable[[], None]) -> None:
        night_ended = self._night_ended

        def run_action() -> None:
            night_ended.wait(delay_s)
            with self._lock:
                if not night_ended.is_set():
                    action()

        threading.Thread(target=run_action).start()

    def _count_machines(self, fraction: float) -> int:
        return math.ceil(fraction * sum(not machine.is_permanent for machine in self.machines))

    def _draw_machines(self, count: int) -> list[Machine]:
        machines = [m for m in self.machines if m.is_live and not (m.is_permanent or m.has_notice)]
        self._generator.shuffle(machines)
        return machines[:count]

    def _start_node(self, machine: Machine) -> None:
        machine.name = f"compute-{next(self._name_indexes)}"
        arguments = {
            "join": ",".join(self._generator.sample(self._addresses, len(self._addresses))),
            "credentials": self._directory,
            "name": machine.name,
            "failure-domain": machine.name,
            "data-directory": self._directory / machine.name,
            "solve-slots": machine.slot_count,
            "cost-scale": machine.cost_scale,
            "input-cache-mib": self._options.input_cache_mib,
            "disk-share": 1 / len(self.machines),
        }
        config = tomllib.loads((self._directory / "node-0" / "node.toml").read_text())
        arguments |= {key.replace("_", "-"): config[key] for key in HOST_KEYS if key in config}
        command = [self._options.executable.with_name("parareald"), "--allow-job-code"]
        command += [f"--{name}={value}" for name, value in arguments.items()]
        with (self._directory / f"{machine.name}.log").open("w") as log_file:
            machine.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        machine.is_live, machine.has_notice = True, False
        self._record_capacity()

    def _replace_node(self, has_notice: bool) -> None:
        """A machine counts as capacity until its notice ends, even if its node exits sooner."""
        for machine in self._draw_machines(1):
            self.replacement_count += 1
            machine.has_notice = True
            if has_notice:
                machine.send_signal(signal.SIGTERM)
            delay_s = self._options.notice_s if has_notice else 0
            self._schedule(delay_s, partial(self._end_notice, machine))

    def _end_notice(self, machine: Machine) -> None:
        self.destroy_nodes([machine])
        self._schedule(self._options.replacement_delay_s, partial(self._start_node, machine))
