// The list of runs.

import { getSlackMs } from "./api.js";
import { createBadge, createElement } from "./dom.js";
import { formatDeadline, formatFinishTime, formatWorkRatio, getRunLabel } from "./format.js";
import { Table } from "./table.js";

// The states that need attention come first.
const STATE_RANKS = {
  unavailable: 0, stalled: 0, running: 1, queued: 2, held: 3, failed: 4, complete: 5, cancelled: 5,
};

function getDisplayState(run) {
  if (run.held) return "held";
  return run.stall_cause ? "stalled" : run.state;
}

// Active runs in order of the queue, or else of submission; ended runs with the latest first.
export function sortRuns(runs) {
  return runs.toSorted((left, right) =>
    STATE_RANKS[getDisplayState(left)] - STATE_RANKS[getDisplayState(right)] ||
    (left.queue_position ?? Infinity) - (right.queue_position ?? Infinity) ||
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

function createState(run) {
  const badge = createBadge(getDisplayState(run));
  if (!run.queue_position) return badge;
  const attributes = { class: "muted", title: "Position in the queue" };
  return [badge, createElement("span", attributes, ` #${run.queue_position}`)];
}

function createDeadline(run) {
  if (!run.deadline_at_ms) return "";
  return createElement("span", { class: getSlackMs(run) < 0 ? "alert" : "" }, formatDeadline(run));
}

const getOwner = (run) => run.owner ?? "";

const COLUMNS = [
  { label: "Name", className: "name", getSortValue: getRunLabel, createContent: createName },
  { label: "Owner", className: "owner muted", getSortValue: getOwner, createContent: getOwner },
  {
    label: "State", className: "state", getSortValue: getDisplayState,
    createContent: createState,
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
    label: "Deadline", className: "deadline number", createContent: createDeadline,
    getClockText: formatDeadline,
    getSortValue: (run) => run.deadline_at_ms ?? Infinity,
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
      priority: run.priority ?? "", id: run.run_id, ensemble: run.ensemble?.ensemble_id ?? "",
    }),
    selectItem: selectRun,
  });
}
