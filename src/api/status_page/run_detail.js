// The card of the selected run.

import { fetchJson, isActive } from "./api.js";
import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { renderErrorChart } from "./error_chart.js";
import { getRunLabel } from "./format.js";
import { Poller } from "./poller.js";
import {
  describeProgress, describeScheme, formatFetchCommand, listFacts,
} from "./run_description.js";
import { RunLog } from "./run_log.js";
import { SurfaceMap } from "./surface_map.js";
import { renderSweepChart } from "./sweep_chart.js";

const ACTIVE_INTERVAL_MS = 1000;
// An ended run can still be deleted.
const ENDED_INTERVAL_MS = 3000;
const GRACE_MS = 8000;

// Returns {run, slices}. Fetches the job once, and each slice once.
async function loadRun(runId, previous) {
  const path = `v1/runs/${encodeURIComponent(runId)}`;
  // The problem of a queued run is provisional.
  const cachedRun = previous?.run.state === "queued" ? undefined : previous?.run;
  const run = await fetchJson(`${path}?activity=1&job=${cachedRun ? 0 : 1}`);
  let slices = previous?.slices ?? [];
  if (slices.length < run.accepted_count) {
    slices = slices.concat((await fetchJson(`${path}/slices?from=${slices.length}`)).slices);
  }
  const { job, scheme, state_shape, state_units, error_budgets } = cachedRun ?? run;
  return { run: { job, scheme, state_shape, state_units, error_budgets, ...run }, slices };
}

function showMessage(content, isAlert) {
  updateChildren(getElement("detail-message"), content);
  getElement("detail-message").classList.toggle("alert", isAlert);
}

function copyFetchCommand() {
  getSelection().selectAllChildren(getElement("fetch-command"));
  navigator.clipboard.writeText(getElement("fetch-command").textContent);
}

export class RunDetail {
  runId = null;
  poller = new Poller({
    load: async (previous) => this.runId && loadRun(this.runId, previous),
    getIntervalMs: (value) =>
      (value && isActive(value.run) ? ACTIVE_INTERVAL_MS : ENDED_INTERVAL_MS),
    graceMs: GRACE_MS,
    maxBackoffMs: GRACE_MS,
    handleUpdate: () => this.#render(),
  });
  log = new RunLog();
  #surfaceMap = new SurfaceMap();
  #findRun;
  #isScrollPending = false;

  // `findRun(runId)` returns an entry of the run list, if there is one.
  constructor(findRun) {
    this.#findRun = findRun;
    new ResizeObserver(() => this.#renderCharts()).observe(getElement("detail"));
    getElement("fetch-copy").addEventListener("click", copyFetchCommand);
  }

  // `runId` is null if there is no run to show. The caller restarts `poller`.
  select(runId) {
    this.runId = runId;
    this.poller.reset();
    this.#surfaceMap.clear();
    setText("detail-name", runId ? this.#findRun(runId)?.name || "Run" : "No runs");
    setText("detail-id", runId ?? "");
    showMessage([runId ? "Loading…" : "Start one with: parareal submit JOB.toml"], false);
    // Hiding rather than removing the previous run's content keeps the layout still.
    getElement("detail-content").style.visibility = "hidden";
  }

  // Takes effect once the run has loaded, when the card has its final position and height.
  scrollIntoView() {
    this.#isScrollPending = true;
  }

  #render() {
    const { value, error } = this.poller;
    if (this.runId === null) return;
    getElement("detail-content").hidden = !value || error?.status === 404;
    if (error) {
      if (error.status === 404) setText("detail-name", "Run not found");
      showMessage([error.status ? error.message : "The node does not answer."], true);
    } else {
      this.#renderRun(value);
    }
    if (this.#isScrollPending && getElement("detail").checkVisibility()) {
      this.#isScrollPending = false;
      const { top } = getElement("detail").getBoundingClientRect();
      if (top < 0 || top > innerHeight / 2) getElement("detail").scrollIntoView();
    }
  }

  #renderRun({ run, slices }) {
    getElement("detail-content").style.visibility = "";
    setText("detail-name", getRunLabel(run));
    const isAlert = run.state === "failed" || "stall_cause" in run;
    showMessage(describeProgress(run, this.#findRun), isAlert);
    updateChildren(getElement("detail-facts"), listFacts(run).map(([term, value]) =>
      createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value))));
    setText("detail-scheme", describeScheme(run.scheme));
    setText("fetch-command", formatFetchCommand(run));
    getElement("fetch").hidden = run.accepted_count === 0;
    this.#renderCharts();
    this.#surfaceMap.update(run, slices);
    this.log.update(run);
  }

  #renderCharts() {
    if (!this.poller.value || !getElement("detail-content").checkVisibility()) return;
    const { run, slices } = this.poller.value;
    const activity = isActive(run) ? run.activity : [];
    renderSweepChart(run.slice_count, slices, activity, run.scheme.method === "single-sweep");
    renderErrorChart(run, slices);
  }
}
