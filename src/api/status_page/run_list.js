// Loads the list of runs. Each listed run costs a quorum read, so a long history is listed rarely,
// and of a very long list only a part.

import { fetchJson, hasEnded } from "./api.js";
import { isDiskFull, isStorageNode } from "./node_conditions.js";

const LISTING_INTERVAL_PER_ENDED_RUN_MS = 30;
const PARTIAL_LISTING_INTERVAL_MS = 15_000;
// Beyond either of these, the list is partial.
const MAX_RUN_COUNT = 4000;
const MAX_ACTIVE_RUN_COUNT = 1000;
// More ended runs that await their delivery are read by a full listing.
const MAX_SINGLE_READ_COUNT = 20;
const PARTIAL_LIST_QUERIES = [
  "state=running", "state=queued&limit=100", "state=failed&order=newest&limit=100",
  "order=newest&limit=300",
];

const awaitsDelivery = (run) => run.delivery !== undefined && run.delivery.state !== "delivered";

export function getFullListingIntervalMs(runs) {
  return LISTING_INTERVAL_PER_ENDED_RUN_MS * runs.filter(hasEnded).length;
}

// Returns null if another run has ended or was deleted, or too many runs may have changed.
async function refreshChangingRuns(previous) {
  const { runs: activeRuns, next_cursor } =
    await fetchJson(`v1/runs?active=1&limit=${MAX_ACTIVE_RUN_COUNT}`);
  const { run_count: runCount } = await fetchJson("v1/runs?brief=1&limit=1");
  const activeIds = new Set(activeRuns.map((run) => run.run_id));
  const otherRuns = previous.runs.filter((run) => !activeIds.has(run.run_id));
  if (next_cursor || !otherRuns.every(hasEnded) ||
      runCount !== otherRuns.length + activeRuns.length ||
      otherRuns.filter(awaitsDelivery).length > MAX_SINGLE_READ_COUNT) {
    return null;
  }
  const outcomes = await Promise.allSettled(otherRuns.map((run) =>
    (awaitsDelivery(run) ? fetchJson(`v1/runs/${run.run_id}`) : run)));
  if (outcomes.some((outcome) => outcome.status === "rejected")) return null;
  return { ...previous, runs: [...outcomes.map((outcome) => outcome.value), ...activeRuns] };
}

async function listRuns() {
  const listedAtMs = Date.now();
  const { run_count, state_counts: stateCounts } = await fetchJson("v1/runs?brief=1&limit=1");
  const { running = 0, queued = 0, held = 0 } = stateCounts;
  if (run_count <= MAX_RUN_COUNT && running + queued + held <= MAX_ACTIVE_RUN_COUNT) {
    return { runs: (await fetchJson("v1/runs")).runs, listedAtMs };
  }
  const pages =
    await Promise.all(PARTIAL_LIST_QUERIES.map((query) => fetchJson(`v1/runs?${query}`)));
  const runsById = new Map(pages.flatMap((page) => page.runs).map((run) => [run.run_id, run]));
  const runs = [...runsById.values()]
    .sort((left, right) => left.submitted_at_ms - right.submitted_at_ms);
  return { runs, listedAtMs, stateCounts };
}

// Returns {runs, ensembles, dataSetList, listedAtMs}, and `stateCounts` of all runs if `runs` is only
// a part. `previous` is the last such result, or null. An ended run's copies change with `nodes`.
export async function loadRunList(previous, nodes) {
  const nodeStates = JSON.stringify(nodes.filter(isStorageNode).map(
    (node) => [node.name, node.alive, node.mode, isDiskFull(node)]));
  const hasSameNodes = nodeStates === previous?.nodeStates || previous?.nodeStates === "[]";
  const ageMs = previous && hasSameNodes ? Date.now() - previous.listedAtMs : Infinity;
  if (previous?.stateCounts && ageMs < PARTIAL_LISTING_INTERVAL_MS) return previous;
  const isRecent = !previous?.stateCounts && ageMs < getFullListingIntervalMs(previous?.runs ?? []);
  const list = (isRecent && await refreshChangingRuns(previous)) ||
    { ...await listRuns(), dataSetList: await fetchJson("v1/data-sets") };
  const hasEnsembles = list.stateCounts || list.runs.some((run) => run.ensemble);
  const ensembles = hasEnsembles ? (await fetchJson("v1/ensembles")).ensembles : [];
  return { ...list, ensembles, nodeStates };
}
