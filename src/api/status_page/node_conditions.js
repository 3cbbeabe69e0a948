// What each node's fields mean for an operator.

import { fetchJson } from "./api.js";

// A run that is submitted just before the new mode has spread can still choose a draining node.
const DRAIN_CONFIRMATION_COUNT = 2;

// Maps the name of each draining node to the number of consecutive listings in which no run
// referred to it. `previousCounts` is the last such result, or null.
export async function loadDrainConfirmations(nodes, previousCounts) {
  const counts = new Map();
  for (const { name, alive } of nodes.filter((node) => node.mode === "draining")) {
    // A new run's record briefly names a stopped node too, but stores nothing on it.
    if (!alive && previousCounts?.get(name) >= DRAIN_CONFIRMATION_COUNT) {
      counts.set(name, DRAIN_CONFIRMATION_COUNT);
      continue;
    }
    const { runs } = await fetchJson(`v1/runs?node=${encodeURIComponent(name)}`);
    const isUnreferenced = runs.every((run) => run.node_reference_count === 0);
    counts.set(name, isUnreferenced ? (previousCounts?.get(name) ?? 0) + 1 : 0);
  }
  return counts;
}

export function isDiskFull(node) {
  return node.disk_full || node.free_disk_bytes === 0;
}

export function acceptsWork(node) {
  const faultyModels = (node.model_faults ?? []).map((fault) => fault.model);
  return node.alive && node.mode === "active" && !isDiskFull(node) && !node.bad_links &&
    node.models.some((model) => !faultyModels.includes(model));
}

function getCondition(node, isDrained) {
  if (node.mode === "removed") return "removed";
  if (node.mode === "draining" && isDrained) return node.alive ? "drained" : "stopped";
  if (!node.alive) return "down";
  if (node.mode === "draining") return "draining";
  if (isDiskFull(node)) return "disk-full";
  if (node.model_faults || node.bad_links) return "faulty";
  return node.relayed_peers ? "relayed" : "up";
}

// Returns copies of `nodes` with the field `condition`.
export function addConditions(nodes, drainConfirmations) {
  return nodes.map((node) => ({
    ...node,
    condition: getCondition(node, drainConfirmations?.get(node.name) >= DRAIN_CONFIRMATION_COUNT),
  }));
}
