// What each node's fields mean for an operator.

import { fetchJson } from "./api.js";

// A new run's record briefly names a stopped node too, but stores nothing on it.
const MAX_TRANSIENT_REFERENCE_MS = 30_000;
// For the name of each node that is not alive, when the page first saw that.
const deathTimesMs = new Map();

function describeModes(nodes) {
  return nodes.filter(isStorageNode)
    .map((node) => [node.name, node.mode_version, node.mode === "active" && node.alive]).join();
}

// A drain status holds until the node's mode changes. That of a live node depends on the majority,
// and so on the other nodes too.
function findDrainStatus(node, nodes, statuses) {
  const status = statuses?.get(node.name);
  if (!status || status.modeVersion !== node.mode_version) return null;
  return !node.alive || status.modes === describeModes(nodes) ? status : null;
}

// Maps the name of each draining node to its drain status. `previousStatuses` is the last such
// result, or null.
export async function loadDrainStatuses(nodes, previousStatuses) {
  const loadEntry = async (node) => {
    const previousStatus = findDrainStatus(node, nodes, previousStatuses);
    if (!node.alive && previousStatus?.safe_to_stop) return [node.name, previousStatus];
    const status = await fetchJson(`v1/nodes/${encodeURIComponent(node.name)}/drain`);
    const modes = node.alive ? describeModes(nodes) : null;
    return [node.name, { ...status, modeVersion: node.mode_version, modes }];
  };
  const drainingNodes =
    nodes.filter((node) => node.mode === "draining" && (node.alive || isStorageNode(node)));
  return new Map(await Promise.all(drainingNodes.map(loadEntry)));
}

export function isStorageNode(node) {
  return node.role !== "compute";
}

export function isDiskFull(node) {
  return node.disk_full || node.free_disk_bytes === 0;
}

export function acceptsWork(node) {
  const faultyModels = (node.model_faults ?? []).map((fault) => fault.model);
  return node.alive && node.mode === "active" && !isDiskFull(node) && !node.bad_links &&
    node.models.some((model) => !faultyModels.includes(model));
}

function getCondition(node, drainStatus) {
  if (node.mode === "removed") return "removed";
  if (!node.alive && !isStorageNode(node)) return "departed";
  if (node.mode === "draining") {
    if (drainStatus?.safe_to_stop) return node.alive ? "drained" : "stopped";
    const deadDurationMs = node.alive ? 0 : Date.now() - deathTimesMs.get(node.name);
    return deadDurationMs < MAX_TRANSIENT_REFERENCE_MS ? "draining" : "down";
  }
  if (!node.alive) return "down";
  if (isDiskFull(node)) return "disk-full";
  if (node.model_faults || node.bad_links) return "faulty";
  return node.relayed_peers ? "relayed" : "up";
}

// Returns copies of `nodes` with the fields `condition` and `drainObstacle`.
export function addConditions(nodes, drainStatuses) {
  return nodes.map((node) => {
    if (node.alive || !isStorageNode(node)) deathTimesMs.delete(node.name);
    else if (!deathTimesMs.has(node.name)) deathTimesMs.set(node.name, Date.now());
    const status = findDrainStatus(node, nodes, drainStatuses);
    const condition = getCondition(node, status);
    return { ...node, condition, drainObstacle: status?.obstacle?.message };
  });
}
