// The model's time at the boundary between two slices.

const SECONDS_PER_YEAR = 365 * 86_400;
// The model's calendar has no leap days, and neither has this year.
const COMMON_YEAR = 1970;
// The forms that the model's parse_date accepts.
const DATE_PATTERN = new RegExp([
  /^\s*(\d+)(?:[-/](\d\d?)(?:[-/](\d\d?))?)?/,
  /(?:[T ]+(\d\d?)(?::(\d\d?)(?::([\d.]+))?)?)?/,
  /\s*(?:Z|UTC|GMT)?(?:([-+ ])(\d\d?)(?::?(\d\d))?)?\s*$/,
].map((part) => part.source).join(""), "i");

// Returns the year, and the seconds since its start in UTC.
function parseDate(match) {
  const [, year, month = 1, day = 1, hour = 0, minute = 0, second = 0] = match;
  const [zoneSign, zoneHour = 0, zoneMinute = 0] = match.slice(7);
  const zoneOffsetS = (zoneSign === "-" ? -1 : 1) * (3600 * zoneHour + 60 * zoneMinute);
  const localTimeS = Date.UTC(COMMON_YEAR, month - 1, day, hour, minute, second) / 1000;
  return [Number(year), localTimeS - zoneOffsetS];
}

// The product can exceed the integers that a Number represents exactly.
function getStepIndex(run, boundaryIndex) {
  const offset = (BigInt(run.step_count) * BigInt(boundaryIndex)) / BigInt(run.slice_count);
  return (run.job.first_step ?? 0) + Number(offset);
}

// The date for ocean-heat, and otherwise the step index.
// Boundary 0 is the start of the run.
export function formatModelTime(run, boundaryIndex) {
  const { name, start_date = "0001-01-01", time_offset_s = 0, dt_s } = run.job.model;
  const stepIndex = getStepIndex(run, boundaryIndex);
  const match = name === "ocean-heat" && start_date.match(DATE_PATTERN);
  if (!match) return `step ${stepIndex}`;
  const [year, startTimeS] = parseDate(match);
  const timeS = startTimeS + time_offset_s + stepIndex * dt_s;
  const secondOfYear = ((timeS % SECONDS_PER_YEAR) + SECONDS_PER_YEAR) % SECONDS_PER_YEAR;
  const yearText = `${year + Math.floor(timeS / SECONDS_PER_YEAR)}`.padStart(4, "0");
  return yearText + new Date(1000 * secondOfYear).toISOString().slice(4, 16).replace("T", " ");
}
