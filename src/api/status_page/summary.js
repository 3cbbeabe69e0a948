// The row of headline figures.

import { isActive } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import {
  MISSING_VALUE, formatBytes, formatCount, formatDuration, formatPercent, formatQuantity,
  formatTime,
} from "./format.js";
import { acceptsWork, isStorageNode } from "./node_conditions.js";

function computeSum(items, getValue) {
  return items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
}

function createTile(label, value, note, isAlert = false) {
  return createElement(
    "div", { class: "card" },
    createElement("span", { class: "muted" }, label),
    createElement("strong", {}, value),
    createElement("span", { class: isAlert ? "alert" : "muted" }, note),
  );
}

function createRunTile(runs, stateCounts) {
  const countState = (state) =>
    stateCounts?.[state] ?? runs.filter((run) => run.state === state).length;
  const activeCount = computeSum(["running", "queued", "held"], (state) =>
    (stateCounts ? stateCounts[state] : countState(state)));
  const faults = ["failed", "unavailable"].filter((state) => countState(state) > 0);
  const note = ["complete", ...faults].map((state) => `${countState(state)} ${state}`).join(", ");
  return createTile("Active runs", `${activeCount}`, note, faults.length > 0);
}

function createFinishTile(allRuns, stateCounts) {
  const runs = allRuns.filter((run) => !run.held);
  const findLatest = (key) => runs.reduce((latest, run) => Math.max(latest, run[key] ?? 0), 0);
  const expectedMs = findLatest("expected_finish_at_ms");
  const blockedCount = runs.filter((run) => run.stall_cause || run.state === "unavailable").length;
  if (blockedCount > 0) {
    return createTile("Expected finish", "unknown", `${blockedCount} stalled or unavailable`, true);
  }
  const unlistedCount =
    Math.max(0, (stateCounts?.queued ?? 0) - runs.filter((run) => run.state === "queued").length);
  const unknownCount =
    unlistedCount + runs.filter((run) => isActive(run) && !run.expected_finish_at_ms).length;
  if (expectedMs > 0 && unknownCount > 0) {
    const note = `${unknownCount} without a forecast`;
    return createTile("Expected finish", `after ${formatTime(expectedMs)}`, note);
  }
  if (expectedMs > 0) {
    const note = `in ${formatDuration(expectedMs - Date.now())}`;
    return createTile("Expected finish", formatTime(expectedMs), note);
  }
  if (unknownCount > 0) return createTile("Expected finish", "unknown", "no forecast yet");
  const finishedMs = findLatest("finished_at_ms");
  if (finishedMs === 0) return createTile("Expected finish", MISSING_VALUE, "no run has ended");
  const note = `${formatDuration(Date.now() - finishedMs)} ago`;
  return createTile("Last finish", formatTime(finishedMs), note);
}

function createSliceTile(runs) {
  const wholeRuns = runs.filter((run) => isActive(run) || run.state === "complete");
  const savedCount = computeSum(wholeRuns, (run) => run.accepted_count);
  const sliceCount = computeSum(wholeRuns, (run) => run.slice_count);
  const degradedCount = computeSum(runs, (run) => run.degraded_slice_count);
  const note = degradedCount > 0
    ? `${formatCount(degradedCount)} with fewer than two copies`
    : `of ${formatCount(sliceCount)}`;
  return createTile("Saved slices", formatCount(savedCount), note, degradedCount > 0);
}

function createWorkTile(runs) {
  const measuredRuns = runs.filter((run) => run.accepted_count > 0);
  // Weighted by progress, because the first slices of a run cost less than the later ones.
  const getWeight = (run) => run.accepted_count / run.slice_count;
  const mean = computeSum(measuredRuns, (run) => getWeight(run) * run.work_ratio) /
    computeSum(measuredRuns, getWeight);
  const value = measuredRuns.length > 0 ? mean.toFixed(2) : MISSING_VALUE;
  return createTile("Mean work ratio W", value, "solver work / serial work");
}

function createNodeTiles(nodes) {
  const members = nodes.filter((node) => isStorageNode(node) && node.mode !== "removed");
  const liveNodes = members.filter((node) => node.alive);
  const downCount = members.filter((node) => node.condition === "down").length;
  const workingNodes = nodes.filter(acceptsWork);
  const computeCount = nodes.filter((node) => node.alive && !isStorageNode(node)).length;
  const computeNote = computeCount > 0 ? `; ${formatQuantity(computeCount, "compute node")}` : "";
  const slotCount = computeSum(workingNodes, (node) => node.solve_slots);
  const busyCount = computeSum(workingNodes, (node) => node.load * node.solve_slots);
  const freeBytes = computeSum(workingNodes.filter(isStorageNode), (node) => node.free_disk_bytes);
  return [
    createTile(
      "Live storage nodes", `${liveNodes.length} / ${members.length}`,
      downCount > 0 ? `${downCount} down` : `${formatBytes(freeBytes)} of disk free`, downCount > 0,
    ),
    createTile(
      "Load", formatPercent(busyCount / Math.max(1, slotCount)),
      `of ${formatCount(slotCount)} solve slots${computeNote}`, workingNodes.length === 0,
    ),
  ];
}

// `runs` or `nodes` is null until it has loaded. Each node has its `condition`. `stateCounts` is that
// of loadRunList.
export function renderSummary(runs, nodes, stateCounts) {
  const createPlaceholder = (label) => [createTile(label, MISSING_VALUE, "not loaded")];
  const runTileFactories = [createRunTile, createFinishTile, createSliceTile, createWorkTile];
  updateChildren(getElement("run-summary"),
    runs ? runTileFactories.map((create) => create(runs, stateCounts)) : createPlaceholder("Runs"));
  updateChildren(getElement("node-summary"),
    nodes ? createNodeTiles(nodes) : createPlaceholder("Nodes"));
}
