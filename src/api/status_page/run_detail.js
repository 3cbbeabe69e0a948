// The card of the selected run.

import { fetchJson, isActive } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";
import { renderErrorChart } from "./error_chart.js";
import {
  MISSING_VALUE, formatCount, formatDuration, formatErrorBound, formatFinishTime, formatWorkRatio,
  getRunLabel,
} from "./format.js";
import { SurfaceMap } from "./surface_map.js";
import { renderSweepChart } from "./sweep_chart.js";

function describeProgress(run) {
  if (run.state === "failed") return `Failed (${run.error.code}): ${run.error.message}`;
  if (run.state === "complete") return "Complete: every slice is certified and saved.";
  if (run.state === "cancelled") return `Cancelled after ${run.accepted_count} slices.`;
  if (run.stall_cause) return `Stalled: ${run.stall_cause}.`;
  const frontier = run.activity.find((slice) => slice.phase !== "saving") ?? run.activity[0];
  if (!frontier) return `Slice ${run.accepted_count} has not reported its activity.`;
  const solvingCount = run.activity.filter((slice) => slice.phase === "solving").length;
  return `Later slices wait for slice ${frontier.slice_index}, which is ` +
    `${frontier.phase.replaceAll("_", " ")} on ${frontier.node}. ` +
    `Fine solves in progress: ${solvingCount}.`;
}

function renderFacts(run) {
  const bound = run.accepted_count > 0 ? formatErrorBound(run.error_bound) : MISSING_VALUE;
  const facts = {
    Model: `${run.job.model.name} ${run.state_shape.toReversed().join("×")}`,
    Steps: formatCount(run.step_count),
    "Bound / tolerance": `${bound} / ${formatErrorBound(run.tolerance)}`,
    "Work ratio": formatWorkRatio(run),
    Elapsed: formatDuration((run.finished_at_ms ?? Date.now()) - run.submitted_at_ms),
    Finish: formatFinishTime(run),
  };
  getElement("detail-facts").replaceChildren(...Object.entries(facts).map(([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value))));
}

export class RunDetail {
  #surfaceMap = new SurfaceMap();
  #selection = null; // {runId, run, slices, isFinal}

  constructor() {
    addEventListener("resize", () => this.#render());
  }

  get runId() {
    return this.#selection?.runId ?? null;
  }

  // `listedRun` is an entry of the run list, or undefined for no selection.
  select(listedRun) {
    this.#selection = listedRun && { runId: listedRun.run_id, run: null, slices: [] };
    this.#surfaceMap.clear();
    setText("detail-name", listedRun ? getRunLabel(listedRun) : "No runs");
    setText("detail-id", listedRun?.run_id ?? "Start one with: parareal submit JOB.toml");
    // Hiding rather than removing the previous run's content keeps the layout still.
    getElement("detail-content").style.visibility = "hidden";
  }

  // Fetches the job once, and each slice once.
  async refresh() {
    const selection = this.#selection;
    if (!selection) return;
    if (!selection.isFinal) {
      const path = `v1/runs/${selection.runId}`;
      const [run, list] = await Promise.all([
        fetchJson(`${path}?activity=1&job=${selection.run ? 0 : 1}`),
        fetchJson(`${path}/slices?from=${selection.slices.length}`),
      ]);
      selection.run = { ...selection.run, ...run };
      for (const slice of list.slices) selection.slices[slice.slice_index] ??= slice;
      selection.isFinal = !isActive(run) && !isActive(list);
    }
    this.#render();
  }

  #render() {
    const { run, slices } = this.#selection ?? {};
    if (!run) return;
    getElement("detail-content").hidden = false;
    getElement("detail-content").style.visibility = "";
    renderFacts(run);
    setText("detail-message", describeProgress(run));
    getElement("detail-message").classList.toggle("alert", run.state === "failed" || "stall_cause" in run);
    renderSweepChart(run.slice_count, slices, isActive(run) ? run.activity : []);
    renderErrorChart(run, run.error_budgets, slices);
    this.#surfaceMap.update(run, slices);
  }
}
