// The model's output for one slice of the selected run. It is polled only while it is expanded.

import { fetchJson } from "./api.js";
import { getElement, setText } from "./dom.js";
import { Poller } from "./poller.js";

const INTERVAL_MS = 2000;
const MAX_TEXT_LENGTH = 200_000;
const OMISSION_MARKER = "[Earlier output is omitted here. parareal logs prints it.]\n";

// Keeps the last lines, or the end of the last one.
function limitLength(text) {
  if (text.length <= MAX_TEXT_LENGTH) return text;
  const tail = text.slice(OMISSION_MARKER.length - MAX_TEXT_LENGTH);
  return OMISSION_MARKER + (tail.slice(tail.indexOf("\n") + 1) || tail);
}

// Returns {cursor, text, offsets, streamId}, extended by the entries that `previous` lacks.
async function loadLog(runId, sliceIndex, previous) {
  const log = previous ?? { cursor: "", text: "", offsets: new Map(), streamId: null };
  const path = `v1/runs/${encodeURIComponent(runId)}/logs`;
  const { cursor, entries } = await fetchJson(`${path}?slice=${sliceIndex}&cursor=${log.cursor}`);
  let { text, streamId } = log;
  const offsets = new Map(log.offsets);
  for (const entry of entries) {
    const offsetBytes = offsets.get(entry.stream_id) ?? 0;
    if (entry.offset_bytes + entry.size_bytes <= offsetBytes) continue;
    offsets.set(entry.stream_id, entry.offset_bytes + entry.size_bytes);
    if (entry.stream_id !== streamId) {
      if (text && !text.endsWith("\n")) text += "\n";
      text += `--- ${entry.task}${entry.tile ? " (tile)" : ""} on ${entry.node}\n`;
    }
    streamId = entry.stream_id;
    if (entry.offset_bytes > offsetBytes) {
      text += `[${entry.offset_bytes - offsetBytes} bytes omitted]\n`;
    }
    text += entry.text;
  }
  return { cursor, text: limitLength(text), offsets, streamId };
}

export class RunLog {
  #run = null;
  poller = new Poller({
    load: async (previous) => (this.#run && getElement("log").open
      ? loadLog(this.#run.run_id, getElement("log-slice").valueAsNumber || 0, previous) : null),
    getIntervalMs: () => INTERVAL_MS,
    graceMs: INTERVAL_MS,
    handleUpdate: ({ value, error }) => {
      setText("log-text", error?.message ?? (value?.text || "No output in this slice."));
    },
  });

  constructor() {
    getElement("log").addEventListener("toggle", () => {
      this.#selectCurrentSlice();
      this.#restart();
    });
    getElement("log-slice").addEventListener("change", () => this.#restart());
  }

  update(run) {
    const isOtherRun = run.run_id !== this.#run?.run_id;
    this.#run = run;
    getElement("log-slice").max = run.slice_count - 1;
    if (!isOtherRun) return;
    this.#selectCurrentSlice();
    this.#restart();
  }

  // The first unsaved slice, which in a failed run is usually the one that failed.
  #selectCurrentSlice() {
    if (!this.#run) return;
    getElement("log-slice").value = Math.min(this.#run.accepted_count, this.#run.slice_count - 1);
  }

  #restart() {
    setText("log-text", "Loading…");
    this.poller.reset();
    this.poller.start();
  }
}
