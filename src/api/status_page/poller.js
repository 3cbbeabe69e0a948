// One repeated request, its last answer, and whether that answer is still current.

// A poller pauses for this multiple of its latency, so a slow cluster gets fewer requests.
const BACKOFF_FACTOR = 4;
const MAX_BACKOFF_MS = 30_000;

export class Poller {
  value = null; // The last successful result of `load`.
  error = null; // Of the last request.
  updatedAtMs = null;
  #options;
  #dueAtMs = Date.now();
  #requestCount = 0;
  #previousDurationMs = 0;
  #timerId;

  // `load(previousValue)` returns a promise of the next value. A value is stale once its refresh is
  // overdue by `graceMs`. `handleUpdate(poller)` is called after each request.
  constructor({ load, getIntervalMs, graceMs, maxBackoffMs = MAX_BACKOFF_MS, handleUpdate }) {
    this.#options = { load, getIntervalMs, graceMs, maxBackoffMs, handleUpdate };
  }

  // Uses the wall clock, because the monotonic one may stop while the computer is suspended.
  get isStale() {
    return this.error !== null || Date.now() > this.#dueAtMs + this.#options.graceMs;
  }

  // Discards the answer of any pending request.
  stop() {
    clearTimeout(this.#timerId);
    ++this.#requestCount;
  }

  reset() {
    this.stop();
    this.value = this.error = this.updatedAtMs = null;
    this.#dueAtMs = Date.now();
  }

  // Sends a request now, and further ones until `stop`.
  async start() {
    this.stop();
    const requestCount = this.#requestCount;
    const startTimeMs = Date.now();
    const [outcome] = await Promise.allSettled([this.#options.load(this.value)]);
    if (requestCount !== this.#requestCount) return;
    this.error = outcome.reason ?? null;
    if (!this.error) [this.value, this.updatedAtMs] = [outcome.value, Date.now()];
    const { getIntervalMs, maxBackoffMs } = this.#options;
    // One slow answer, such as the first after an outage, causes no backoff.
    const durationMs = Date.now() - startTimeMs;
    const backoffMs = BACKOFF_FACTOR * Math.min(durationMs, this.#previousDurationMs);
    const pauseMs = Math.max(getIntervalMs(this.value), Math.min(maxBackoffMs, backoffMs));
    this.#previousDurationMs = durationMs;
    this.#dueAtMs = Date.now() + pauseMs;
    this.#timerId = setTimeout(() => this.start(), pauseMs);
    this.#options.handleUpdate(this);
  }
}
