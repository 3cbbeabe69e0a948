// The list of runs.

import { createBadge, createElement } from "./dom.js";
import { formatFinishTime, formatWorkRatio, getRunLabel } from "./format.js";
import { Table } from "./table.js";

// The states that need attention come first.
const STATE_RANKS = {
  unavailable: 0, stalled: 0, running: 1, queued: 1, failed: 2, complete: 3, cancelled: 3,
};

function getDisplayState(run) {
  return run.stall_cause ? "stalled" : run.state;
}

// Active runs in order of submission; ended runs with the most recent first.
export function sortRuns(runs) {
  return runs.toSorted((left, right) =>
    STATE_RANKS[getDisplayState(left)] - STATE_RANKS[getDisplayState(right)] ||
    (right.finished_at_ms ?? 0) - (left.finished_at_ms ?? 0));
}

function createProgressBar(run) {
  if (!run.slice_count) return "";
  const bar = createElement("div", { class: getDisplayState(run) });
  bar.style.width = `${(100 * run.accepted_count) / run.slice_count}%`;
  const label = createElement("span", {}, `${run.accepted_count}/${run.slice_count}`);
  return createElement("div", { class: "progress" }, createElement("div", {}, bar), label);
}

function createName(run) {
  if (!run.priority || run.priority === "normal") return getRunLabel(run);
  const priority = createElement("span", { class: "priority" }, run.priority.toUpperCase());
  return [priority, getRunLabel(run)];
}

const getOwner = (run) => run.owner ?? "";

const COLUMNS = [
  { label: "Name", className: "name", getSortValue: getRunLabel, createContent: createName },
  { label: "Owner", className: "owner muted", getSortValue: getOwner, createContent: getOwner },
  {
    label: "State", className: "state", getSortValue: getDisplayState,
    createContent: (run) => createBadge(getDisplayState(run)),
  },
  {
    label: "Saved slices", className: "slices", createContent: createProgressBar,
    getSortValue: (run) => run.accepted_count / run.slice_count || 0,
  },
  {
    label: "W", className: "ratio number", title: "Solver work divided by the serial work",
    getSortValue: (run) => run.work_ratio ?? 0, createContent: formatWorkRatio,
  },
  {
    label: "Finish", className: "finish number", createContent: formatFinishTime,
    getSortValue: (run) => run.finished_at_ms ?? run.expected_finish_at_ms ?? Infinity,
  },
];

export function createRunTable(selectRun) {
  return new Table({
    idPrefix: "run",
    columns: COLUMNS,
    getKey: (run) => run.run_id,
    getSearchFields: (run) => ({
      name: getRunLabel(run), owner: getOwner(run), state: getDisplayState(run),
      priority: run.priority ?? "", id: run.run_id,
    }),
    selectItem: selectRun,
  });
}
