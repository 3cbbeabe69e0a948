// Requests to the node that served this page.

const TOKEN_KEY = "parareal-token";
const REQUEST_TIMEOUT_MS = 60_000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

async function sendRequest(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${getToken()}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) throw new ApiError(response.status, (await response.json()).error.message);
  return response;
}

export async function fetchJson(path) {
  return (await sendRequest(path)).json();
}

export async function fetchFloat64Array(path) {
  return new Float64Array(await (await sendRequest(path)).arrayBuffer());
}

export function hasEnded(run) {
  return "finished_at_ms" in run;
}

export function isActive(run) {
  return run.state === "queued" || run.state === "running";
}

// How long before its deadline a run ends, or is expected to. NaN if that is unknown.
export function getSlackMs(run) {
  if (isActive(run)) {
    const remainingMs = run.deadline_at_ms - Date.now();
    if ("slack_s" in run) return Math.min(1000 * run.slack_s, remainingMs);
    return remainingMs < 0 ? remainingMs : NaN;
  }
  return run.state === "complete" ? run.deadline_at_ms - run.finished_at_ms : NaN;
}

// Whether a slice of a run's activity has a fine solution and waits to be accepted.
export function isSolved(slice) {
  return slice.phase === "waiting_for_predecessor" && slice.fine_solve_count > 0;
}
