// Numbers and times as text.

import { getSlackMs } from "./api.js";

const TIME_OPTIONS = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
const minuteFormat = new Intl.DateTimeFormat(undefined, TIME_OPTIONS);
const secondFormat = new Intl.DateTimeFormat(
  undefined, { ...TIME_OPTIONS, second: "2-digit", timeZoneName: "short" });
const dayFormat = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
const countFormat = new Intl.NumberFormat();
const CELSIUS_PATTERN = /^deg(ree)?_?C$/;

export const MISSING_VALUE = "–";

// Orders "node-2" before "node-10".
export const compareText = new Intl.Collator(undefined, { numeric: true }).compare;

export function formatCount(count) {
  return countFormat.format(count);
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatClock(timeMs) {
  return secondFormat.format(timeMs);
}

// Includes the date unless it is today's.
export function formatTime(timeMs) {
  const isToday = new Date(timeMs).toDateString() === new Date().toDateString();
  return (isToday ? "" : `${dayFormat.format(timeMs)} `) + minuteFormat.format(timeMs);
}

export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.round(durationMs / 1000));
  const minutes = Math.round(seconds / 60);
  if (seconds < 100) return `${seconds} s`;
  if (minutes < 100) return `${minutes} min`;
  return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatBytes(sizeBytes) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, sizeBytes)) / 3));
  const unit = ["B", "kB", "MB", "GB", "TB", "PB"][exponent];
  return `${Number((sizeBytes / 1000 ** exponent).toPrecision(3))} ${unit}`;
}

export function formatPercent(fraction) {
  return `${Math.round(100 * fraction)}%`;
}

export function formatErrorBound(value) {
  return value === 0 ? "0" : Number(value.toPrecision(3)).toExponential();
}

// The CF unit "1" marks a dimensionless value.
export function getStateUnits(run) {
  return run.state_units === "1" ? "" : run.state_units.replace(CELSIUS_PATTERN, "°C");
}

// An error is a difference, so that of a temperature is in kelvin.
export function getErrorUnits(run) {
  return CELSIUS_PATTERN.test(run.state_units) ? "K" : getStateUnits(run);
}

export function formatWorkRatio(run) {
  return run.accepted_count > 0 ? run.work_ratio.toFixed(2) : MISSING_VALUE;
}

export function formatFinishTime(run) {
  if (run.finished_at_ms) return formatTime(run.finished_at_ms);
  return run.expected_finish_at_ms ? `≈ ${formatTime(run.expected_finish_at_ms)}` : MISSING_VALUE;
}

export function formatDeadline(run) {
  if (!run.deadline_at_ms) return "";
  const slackMs = getSlackMs(run);
  if (Number.isNaN(slackMs)) return formatTime(run.deadline_at_ms);
  const slack = `${formatDuration(Math.abs(slackMs))} ${slackMs < 0 ? "late" : "slack"}`;
  return `${formatTime(run.deadline_at_ms)}, ${slack}`;
}

export function getRunLabel(run) {
  return run.name || run.run_id;
}
