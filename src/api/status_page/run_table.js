// The list of runs. Rows are reused, so that focus and scroll position survive a refresh.

import { createElement, getElement, setText } from "./dom.js";
import { formatFinishTime, formatWorkRatio, getRunLabel } from "./format.js";

// The states that need attention come first.
const STATE_RANKS = { unavailable: 0, running: 1, queued: 1, failed: 2, complete: 3, cancelled: 3 };

// Active runs in order of submission; ended runs with the most recent first.
export function sortRuns(runs) {
  return runs.toSorted((left, right) =>
    STATE_RANKS[left.state] - STATE_RANKS[right.state] ||
    (right.finished_at_ms ?? 0) - (left.finished_at_ms ?? 0));
}

function createProgressBar(run) {
  if (!run.slice_count) return "";
  const bar = createElement("div", { class: run.state });
  bar.style.width = `${(100 * run.accepted_count) / run.slice_count}%`;
  const label = createElement("span", {}, `${run.accepted_count}/${run.slice_count}`);
  return createElement("div", { class: "progress" }, createElement("div", {}, bar), label);
}

function createStateBadge(run) {
  return run.stall_cause
    ? createElement("span", { class: "badge unavailable", title: run.stall_cause }, "stalled")
    : createElement("span", { class: `badge ${run.state}` }, run.state);
}

function createCells(run) {
  const priority = run.priority && run.priority !== "normal"
    ? createElement("span", { class: "priority" }, run.priority.toUpperCase())
    : "";
  return [
    createElement("td", { title: getRunLabel(run) }, priority, getRunLabel(run)),
    createElement("td", { class: "muted", title: run.owner }, run.owner),
    createElement("td", {}, createStateBadge(run)),
    createElement("td", {}, createProgressBar(run)),
    createElement("td", { class: "number" }, formatWorkRatio(run)),
    createElement("td", { class: "number" }, formatFinishTime(run)),
  ];
}

export class RunTable {
  #runs = [];
  #selectedRunId = null;
  #rows = new Map(); // {element, contentKey} by run ID.
  #selectRun;

  constructor(selectRun) {
    this.#selectRun = selectRun;
    getElement("run-filter").addEventListener("input", () => this.#render());
  }

  update(runs, selectedRunId) {
    this.#runs = runs;
    this.#selectedRunId = selectedRunId;
    this.#render();
  }

  #render() {
    const filter = getElement("run-filter").value.trim().toLowerCase();
    const runs = this.#runs.filter((run) =>
      [run.name, run.owner, run.state, run.run_id].join("\n").toLowerCase().includes(filter));
    this.#rows = new Map(runs.map((run) => [run.run_id, this.#updateRow(run)]));
    const elements = [...this.#rows.values()].map((row) => row.element);
    const body = getElement("run-rows");
    const oldElements = [...body.children];
    if (oldElements.length !== elements.length ||
        elements.some((element, index) => element !== oldElements[index])) {
      body.replaceChildren(...elements);
    }
    setText("run-count", filter ? `${runs.length} of ${this.#runs.length}` : `${runs.length}`);
  }

  #updateRow(run) {
    const row = this.#rows.get(run.run_id) ?? { element: this.#createRow(run.run_id) };
    const contentKey = [run.state, run.stall_cause, run.accepted_count, formatFinishTime(run)].join();
    if (row.contentKey !== contentKey) row.element.replaceChildren(...createCells(run));
    row.contentKey = contentKey;
    row.element.setAttribute("aria-current", run.run_id === this.#selectedRunId);
    return row;
  }

  #createRow(runId) {
    const element = createElement("tr", { tabindex: 0, "data-run-id": runId });
    element.addEventListener("click", () => this.#selectRun(runId));
    element.addEventListener("keydown", (event) => {
      if (event.key === "Enter") this.#selectRun(runId);
    });
    return element;
  }
}
