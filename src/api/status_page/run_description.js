// A run's facts and progress in words. Each `run` has its job's details and its activity.

import { isActive, isSolved } from "./api.js";
import { createRunLink } from "./dom.js";
import {
  MISSING_VALUE, formatCount, formatDeadline, formatDuration, formatErrorBound, formatFinishTime,
  formatQuantity, formatWorkRatio, getErrorUnits, getRunLabel,
} from "./format.js";

function describeQueuedSlice(run, slice, findRun) {
  const resource = slice.gang_size > 0
    ? `its gang of ${formatQuantity(slice.gang_size, "slot")}`
    : `a solve slot on ${slice.node}`;
  const text = `Slice ${slice.slice_index} waits for ${resource}`;
  const blockingId = slice.blocking_run_id;
  if (!blockingId) return [text];
  if (blockingId === run.run_id) return [`${text}, behind another task of this run`];
  const blockingRun = findRun(blockingId) ?? { run_id: blockingId };
  return [
    `${text}, behind the ${blockingRun.priority === "urgent" ? "urgent " : ""}run `,
    createRunLink(blockingId, getRunLabel(blockingRun)),
    blockingRun.owner ? ` of ${blockingRun.owner}` : "",
  ];
}

// Returns an array of strings and elements. `findRun(runId)` returns a listed run, if there is one.
export function describeProgress(run, findRun) {
  if (run.state === "failed") return [`Failed (${run.error.code}): ${run.error.message}`];
  if (run.state === "complete") return ["Complete: every slice is certified and saved."];
  if (run.state === "cancelled") {
    return [`Cancelled after ${formatQuantity(run.accepted_count, "slice")}.`];
  }
  if (run.stall_cause) return [`Stalled: ${run.stall_cause}.`];
  if (run.recomputing_slice_count) {
    const quantity = formatQuantity(run.recomputing_slice_count, "lost slice");
    const firstIndex = run.accepted_count - run.recomputing_slice_count;
    return [`Recomputing ${quantity}, from slice ${firstIndex}.`];
  }
  if (run.held) return ["Held: it uses no slot until parareal release."];
  if (run.state === "queued" && !run.awaits_predecessor) {
    return [run.queue_position ? `Number ${run.queue_position} in the queue.` : "Queued."];
  }
  if (run.state === "queued") {
    const predecessorId = run.predecessor_run_id;
    const label = findRun(predecessorId)?.name || predecessorId;
    return ["Queued until run ", createRunLink(predecessorId, label), " is complete."];
  }
  const frontier = run.activity.find((slice) => slice.phase !== "saving") ?? run.activity[0];
  if (!frontier) return [`Slice ${run.accepted_count} has not reported its activity.`];
  const solvingCount = run.activity.filter((slice) => slice.phase === "solving").length;
  const solvedCount = run.activity.filter(isSolved).length;
  const suffix = `. Solves in progress: ${solvingCount}` +
    (solvedCount > 0 ? `; slices solved but not yet accepted: ${solvedCount}.` : ".");
  if (frontier.phase === "queued") return [...describeQueuedSlice(run, frontier, findRun), suffix];
  const hasGang = frontier.phase === "solving" && frontier.gang_size > 1;
  return [
    `Later slices wait for slice ${frontier.slice_index}, which is ` +
    `${frontier.phase.replaceAll("_", " ")} on ` +
    `${hasGang ? `a gang of ${frontier.gang_size} slots` : frontier.node}${suffix}`,
  ];
}

export function describeScheme({ method, solvers, reason }) {
  const coarseSolvers = Object.entries(solvers).filter(([role]) => role !== "fine")
    .map(([role, name]) => `, ${role} solver ${name}`);
  return `Method ${method}${coarseSolvers.join("")}: ${reason}.`;
}

function describeErrorBound(run) {
  const format = (value) => `${formatErrorBound(value)} ${getErrorUnits(run)}`.trim();
  if (run.accepted_count === 0) return `${MISSING_VALUE} (tolerance ${format(run.tolerance)})`;
  if (run.tolerance === 0 && run.error_bound === 0) return "0, bitwise equal to serial";
  if (run.own_error_bound !== undefined) {
    const ownBound = `${format(run.own_error_bound)} of tolerance ${format(run.tolerance)}`;
    return `${format(run.error_bound)} with the inherited error; this run adds ${ownBound}`;
  }
  const relation = run.error_bound <= run.tolerance ? "within" : "above";
  return `${format(run.error_bound)}, ${relation} tolerance ${format(run.tolerance)}`;
}

function describeDelivery({ state, slice_count, url, deliver_to, error }) {
  const text = `${formatQuantity(slice_count, "slice")} in ${url ?? deliver_to}`;
  return `${state}: ${text}${error ? `; ${error}` : ""}`;
}

function describeMember({ name, member_index, settings = {} }) {
  const values = Object.entries(settings).map(([key, value]) => `${key} = ${JSON.stringify(value)}`);
  return [`${name}, member ${member_index}`, ...values].join("; ");
}

// Returns [term, value] pairs.
export function listFacts(run) {
  const savedPercent = Math.floor((100 * run.accepted_count) / run.slice_count);
  return Object.entries({
    Owner: run.owner,
    Model: `${run.job.model.name} ${run.state_shape.toReversed().join("×")}`,
    Steps: formatCount(run.step_count),
    Saved: `${savedPercent}% of ${formatQuantity(run.slice_count, "slice")}`,
    "Last saved": isActive(run) && run.last_saved_at_ms &&
      `${formatDuration(Date.now() - run.last_saved_at_ms)} ago`,
    "Error bound": describeErrorBound(run),
    "Work ratio": formatWorkRatio(run),
    Elapsed: formatDuration((run.finished_at_ms ?? Date.now()) - run.submitted_at_ms),
    Finish: formatFinishTime(run),
    Deadline: formatDeadline(run),
    Retention: run.retention_days && formatQuantity(run.retention_days, "day"),
    Ensemble: run.ensemble && describeMember(run.ensemble),
    "Retry of": run.retried_run_id && createRunLink(run.retried_run_id, run.retried_run_id),
    Reused: run.reused_slice_count && formatQuantity(run.reused_slice_count, "slice"),
    Delivery: run.delivery && describeDelivery(run.delivery),
    Gangs: isActive(run) &&
      (run.gang_count ? `${run.gang_count}, with ${formatQuantity(run.gang_size, "slot")}` : "none"),
  }).filter(([, value]) => value);
}

// The file is named by the ID, which needs no shell quoting.
export function formatFetchCommand(run) {
  const suffix = run.state_shape.length > 0 ? ".nc" : ""; // A command model writes a directory.
  const command = `parareal fetch ${run.run_id} --output ${run.run_id}${suffix}`;
  return run.state === "complete" ? command : `${command} --partial`;
}
