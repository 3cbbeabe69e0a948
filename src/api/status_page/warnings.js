// Everything about the nodes and runs that needs an operator's attention.

import { getSlackMs, isActive } from "./api.js";
import { createRunLink, joinNodes } from "./dom.js";
import { compareText, formatDuration, formatQuantity, getRunLabel } from "./format.js";
import { acceptsWork, isDiskFull, isStorageNode } from "./node_conditions.js";

// A run that waits for solve slots has no stall_cause. It is reported once its next slice has taken
// this long, and this many times as long as its mean slice.
const MIN_OVERDUE_DURATION_MS = 8 * 60_000;
const OVERDUE_FACTOR = 8;
const MAX_LABEL_COUNTS = { node: 16, run: 5, "data set": 5 };
const PRIORITIES = ["low", "normal", "urgent"];

const getRank = ({ priority }) => PRIORITIES.indexOf(priority ?? "normal");
const isComputing = (run) => run.state === "running" && !run.stall_cause;

function getOverdueDurationMs(run) {
  const meanSliceMs = (run.last_saved_at_ms - run.submitted_at_ms) / run.accepted_count;
  return Math.max(MIN_OVERDUE_DURATION_MS, OVERDUE_FACTOR * meanSliceMs);
}

// The last time at which `run` had a claim to the slots that runs of priority `rank` wait for.
function getLastClaimMs(run, rank) {
  if (getRank(run) < rank) return 0;
  if (!isComputing(run)) return run.finished_at_ms ?? 0;
  const isOnPace = Date.now() - run.last_saved_at_ms <= getOverdueDurationMs(run);
  return getRank(run) > rank || isOnPace ? Date.now() : 0;
}

// Returns the predicate. A run that waits its turn behind others that advance is not overdue.
function createOverdueCheck(runs) {
  const claimTimesMs = PRIORITIES.map((_, rank) =>
    runs.reduce((timeMs, run) => Math.max(timeMs, getLastClaimMs(run, rank)), 0));
  return (run) => isComputing(run) &&
    Date.now() - Math.max(run.last_saved_at_ms, claimTimesMs[getRank(run)]) >
      getOverdueDurationMs(run);
}

// Returns one warning per distinct result of `getCause`, which is falsy for a healthy item.
function groupByCause(items, noun, getCause, createLabel) {
  return [...Map.groupBy(items.filter(getCause), getCause)].map(([cause, group]) => {
    const labels = group.slice(0, MAX_LABEL_COUNTS[noun]).map(createLabel);
    const suffix = labels.length < group.length ? ` and ${group.length - labels.length} more` : "";
    return [`${cause} (${formatQuantity(group.length, noun)}): `, ...joinNodes(labels), suffix];
  });
}

function listNodeWarnings(nodes) {
  const members = nodes.filter((node) => !["removed", "departed"].includes(node.condition))
    .sort((left, right) => compareText(left.name, right.name));
  const group = (getCause, createLabel = (node) => node.name) =>
    groupByCause(members, "node", getCause, createLabel);
  const storageNodes = members.filter((node) => isStorageNode(node) && acceptsWork(node));
  const domainCount = new Set(storageNodes.map((node) => node.failure_domain)).size;
  const capacityWarning = [
    "No node accepts work: each one is down, draining, faulty or out of disk space.",
    "Only one failure domain accepts work, and saving a slice needs two.",
  ][domainCount];
  return [
    ...(members.length > 0 && capacityWarning ? [[capacityWarning]] : []),
    ...group((node) => node.condition === "down" && "Down"),
    ...group((node) => node.alive && isDiskFull(node) && "Disk full or failing"),
    ...group((node) => node.model_faults &&
      `Workers fail for ${node.model_faults.map((fault) => fault.model).join(", ")}`),
    ...group((node) => node.bad_links && "Most links broken or slow"),
    ...group((node) => node.relayed_peers && "Broken links",
      (node) => `${node.name} to ${node.relayed_peers.join(" and ")}`),
  ];
}

function listRunWarnings(runs) {
  const overdueCause = `No slice saved for over ${formatDuration(MIN_OVERDUE_DURATION_MS)}`;
  const isOverdue = createOverdueCheck(runs);
  return [
    (run) => run.stall_cause && `Stalled: ${run.stall_cause}`,
    (run) => run.state === "unavailable" && "No majority of the record's holders answers",
    (run) => isOverdue(run) && overdueCause,
    (run) => isActive(run) && getSlackMs(run) < 0 && "Expected to miss its deadline",
    (run) => run.delivery?.error &&
      `Delivery to the store ${run.delivery.deliver_to.split("/")[0]} fails`,
    (run) => run.degraded_slice_count > 0 && "Saved slices have fewer than two copies",
    (run) => run.degraded_input_count > 0 && "Inputs have fewer than two copies",
    (run) => run.retired_holder_count > 0 && "The record has holders on retired disks",
    (run) => run.missing_holder_count > 0 && "The record lacks holders",
  ].flatMap((getCause) =>
    groupByCause(runs, "run", getCause, (run) => createRunLink(run.run_id, getRunLabel(run))));
}

// `list` is the answer of /v1/data-sets.
function listDataSetWarnings({ data_sets: dataSets = [], degraded_record_count: recordCount } = {}) {
  const warnings = [
    (dataSet) => dataSet.degraded_blob_count > 0 && "Parts await further copies",
    (dataSet) => dataSet.unavailable_blob_count > 0 && "Parts are on no live node",
  ].flatMap((getCause) => groupByCause(dataSets, "data set", getCause, (dataSet) => dataSet.name));
  if (recordCount > 0) {
    warnings.push(
      [`Holders are missing (${formatQuantity(recordCount, "record")} of data sets or tokens)`]);
  }
  return warnings;
}

// Each warning is an array of strings and elements. Each node has its `condition`.
export function listWarnings(nodes, runs, dataSetList) {
  return [...listNodeWarnings(nodes), ...listRunWarnings(runs), ...listDataSetWarnings(dataSetList)];
}
