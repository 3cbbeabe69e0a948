// Loads the list of runs. Each listed run costs a quorum read, so a long history is listed rarely.

import { fetchJson, hasEnded } from "./api.js";

const LISTING_INTERVAL_PER_ENDED_RUN_MS = 30;

export function getFullListingIntervalMs(runs) {
  return LISTING_INTERVAL_PER_ENDED_RUN_MS * runs.filter(hasEnded).length;
}

// Returns {runs, fullyListedAtMs}. `previous` is the last such result, or null.
export async function loadRunList(previous) {
  if (previous && Date.now() < previous.fullyListedAtMs + getFullListingIntervalMs(previous.runs)) {
    const { runs: activeRuns } = await fetchJson("v1/runs?active=1");
    const activeIds = new Set(activeRuns.map((run) => run.run_id));
    const otherRuns = previous.runs.filter((run) => !activeIds.has(run.run_id));
    if (otherRuns.every(hasEnded)) return { ...previous, runs: [...otherRuns, ...activeRuns] };
  }
  return { runs: (await fetchJson("v1/runs")).runs, fullyListedAtMs: Date.now() };
}
