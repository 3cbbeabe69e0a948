// The model's time at the boundary between two slices.

const SECONDS_PER_YEAR = 365 * 86_400;
// The model's calendar has no leap days, and neither has this year.
const COMMON_YEAR = 1970;
const DATE_PATTERN = /^(\d{1,4})-(\d\d?)-(\d\d?)(?:[T ](\d\d?):(\d\d)(?::([\d.]+))?)?Z?$/;

// The product can exceed the integers that a Number represents exactly.
function getStepIndex(run, boundaryIndex) {
  const offset = (BigInt(run.step_count) * BigInt(boundaryIndex)) / BigInt(run.slice_count);
  return (run.job.first_step ?? 0) + Number(offset);
}

// The date for ocean-heat with a start_date in ISO 8601 and UTC, and otherwise the step index.
// Boundary 0 is the start of the run.
export function formatModelTime(run, boundaryIndex) {
  const { name, start_date = "0001-01-01", time_offset_s = 0, dt_s } = run.job.model;
  const stepIndex = getStepIndex(run, boundaryIndex);
  const match = name === "ocean-heat" && start_date.match(DATE_PATTERN);
  if (!match) return `step ${stepIndex}`;
  const [year, month, ...dayAndTime] = match.slice(1).map((text) => Number(text ?? 0));
  const timeS =
    Date.UTC(COMMON_YEAR, month - 1, ...dayAndTime) / 1000 + time_offset_s + stepIndex * dt_s;
  const secondOfYear = ((timeS % SECONDS_PER_YEAR) + SECONDS_PER_YEAR) % SECONDS_PER_YEAR;
  const yearText = `${year + Math.floor(timeS / SECONDS_PER_YEAR)}`.padStart(4, "0");
  return yearText + new Date(1000 * secondOfYear).toISOString().slice(4, 16).replace("T", " ");
}
