// The top layer of the run's start state or of a saved slice's end state.

import { fetchFloat64Array } from "./api.js";
import { getElement, setText } from "./dom.js";
import { getStateUnits } from "./format.js";
import { formatModelTime } from "./model_time.js";

const PALETTE = [
  [14, 36, 92], [38, 84, 170], [52, 152, 190], [140, 205, 170], [246, 222, 110], [238, 134, 52],
  [176, 32, 44],
];
// A download may move a whole state between nodes, so the map follows new slices at most this often.
const MIN_FOLLOW_INTERVAL_MS = 5000;
const MAX_IMAGE_EXTENT = 4096;
// The numbers of states that set the colour scale: at first, and once the user moves the slider.
const INITIAL_SAMPLE_COUNT = 3;
const SLIDER_SAMPLE_COUNT = 21;
// Its multiples modulo 1 cover a run evenly, and a run of whole years in different seasons.
const GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

function interpolateColor(fraction) {
  const position = Math.min(Math.max(fraction, 0), 1) * (PALETTE.length - 1);
  const index = Math.min(Math.floor(position), PALETTE.length - 2);
  return PALETTE[index].map((channel, channelIndex) =>
    channel + (position - index) * (PALETTE[index + 1][channelIndex] - channel));
}

// `getFraction(x, y)` counts y upwards, and returns null for a transparent pixel.
function drawImage(canvas, width, height, getFraction) {
  const image = new ImageData(width, height);
  for (let y = 0; y < height; ++y) {
    for (let x = 0; x < width; ++x) {
      const fraction = getFraction(x, y);
      const offset = 4 * ((height - 1 - y) * width + x);
      if (fraction !== null) image.data.set([...interpolateColor(fraction), 255], offset);
    }
  }
  Object.assign(canvas, { width, height });
  canvas.style.setProperty("--aspect-ratio", Math.min(Math.max(width / height, 0.25), 4));
  canvas.getContext("2d").putImageData(image, 0, 0);
}

function getLayerShape(run) {
  return [1, ...run.state_shape].slice(-2);
}

// The boundary itself or, in a thinned run, the next one that is kept.
function findKeptBoundary({ run, slices }, boundaryIndex) {
  const thinnedCount = run.thinned_slice_count ?? 0;
  if (boundaryIndex > thinnedCount || thinnedCount === 0) return boundaryIndex;
  const interval = run.keep_every_slices;
  return Math.min(Math.ceil(boundaryIndex / interval) * interval, thinnedCount + 1, slices.length);
}

// Boundary 0 is the start state, and boundary i + 1 is the end of slice i. A state holds exactly 0
// where it is undefined, such as on land.
async function fetchLayer({ run, slices }, boundaryIndex) {
  const digest = boundaryIndex === 0 ? slices[0].start_sha256 : slices[boundaryIndex - 1].sha256;
  const [height, width] = getLayerShape(run);
  const values = await fetchFloat64Array(
    `v1/runs/${run.run_id}/blobs/${digest}?size_bytes=${8 * width * height}`);
  const definedValues = values.filter((value) => value !== 0);
  const minimum = definedValues.reduce((left, right) => Math.min(left, right), definedValues[0] ?? 0);
  const maximum = definedValues.reduce((left, right) => Math.max(left, right), minimum);
  return { values, minimum, maximum };
}

function mergeRanges(ranges) {
  return {
    minimum: Math.min(...ranges.map((range) => range.minimum)),
    maximum: Math.max(...ranges.map((range) => range.maximum)),
  };
}

// Fetches the samples from `firstSampleIndex` up to `sampleCount`. Omits any unavailable state.
async function fetchScaleSamples(source, firstSampleIndex, sampleCount) {
  const getBoundaryIndex = (_, sampleIndex) =>
    findKeptBoundary(source, Math.floor(((sampleIndex * GOLDEN_RATIO) % 1) * source.slices.length));
  const indexes =
    new Set(Array.from({ length: sampleCount }, getBoundaryIndex).slice(firstSampleIndex));
  const outcomes = await Promise.allSettled([...indexes].map((index) => fetchLayer(source, index)));
  return outcomes.flatMap((outcome) => outcome.value ?? []);
}

function drawLayer(run, layer, { minimum, maximum }) {
  const [height, width] = getLayerShape(run);
  const stride = Math.ceil(Math.max(width, height) / MAX_IMAGE_EXTENT);
  const getFraction = (x, y) => {
    const value = layer.values[stride * (y * width + x)];
    return value === 0 ? null : (value - minimum) / (maximum - minimum || 1);
  };
  const canvas = getElement("map-image");
  drawImage(canvas, Math.ceil(width / stride), Math.ceil(height / stride), getFraction);
  const format = (value) => `${value.toPrecision(3)} ${getStateUnits(run)}`;
  setText("map-minimum", format(minimum));
  setText("map-maximum", format(maximum));
}

export class SurfaceMap {
  #slider = getElement("map-slider");
  #source = null; // {run, slices}, where `run` has the job's details.
  #scale = null; // {minimum, maximum}. Covers each state that was sampled or shown.
  #sampleCount = 0;
  #followsLastSlice = true;
  #shownIndex = null;
  #shownLayer = null;
  #lastLoadTimeMs = -Infinity;
  #isLoading = false;

  constructor() {
    drawImage(getElement("map-palette"), 1, 64, (_, y) => y / 63);
    this.#slider.addEventListener("input", () => {
      this.#followsLastSlice = this.#slider.value === this.#slider.max;
      this.#loadSelectedState();
    });
    getElement("map-fit").addEventListener("change", () => this.#drawShownLayer());
  }

  clear() {
    this.#source = this.#scale = this.#shownIndex = this.#shownLayer = null;
    this.#sampleCount = 0;
    this.#followsLastSlice = true;
    this.#lastLoadTimeMs = -Infinity;
    drawImage(getElement("map-image"), 1, 1, () => null);
    for (const id of ["map-label", "map-time", "map-minimum", "map-maximum"]) setText(id, "");
  }

  update(run, slices) {
    if (run.state_shape.length === 0) {
      this.#slider.disabled = true;
      setText("map-title", "State");
      return setText("map-label", "a command model's files have no map");
    }
    this.#source = { run, slices };
    setText("map-title", run.job.model.name === "ocean-heat" ? "Surface temperature" : "State");
    this.#slider.disabled = slices.length === 0;
    if (slices.length === 0) return setText("map-label", "no slice is saved");
    this.#slider.max = slices.length;
    if (this.#followsLastSlice) this.#slider.value = this.#slider.max;
    if (performance.now() - this.#lastLoadTimeMs >= MIN_FOLLOW_INTERVAL_MS) {
      this.#loadSelectedState();
    }
  }

  #drawShownLayer() {
    if (!this.#shownLayer) return;
    const scale = getElement("map-fit").checked ? this.#shownLayer : this.#scale;
    drawLayer(this.#source.run, this.#shownLayer, scale);
  }

  // Loads one selection at a time, and then continues with the latest.
  async #loadSelectedState() {
    const source = this.#source;
    const index = this.#slider.valueAsNumber;
    if (this.#isLoading || !source?.slices.length || index === this.#shownIndex) return;
    const isCurrent = () => this.#source?.run.run_id === source.run.run_id;
    const keptIndex = findKeptBoundary(source, index);
    const label = index === 0 ? "start state" : `end of slice ${keptIndex - 1}`;
    this.#isLoading = true;
    this.#lastLoadTimeMs = performance.now();
    try {
      const sampleCount = this.#followsLastSlice ? INITIAL_SAMPLE_COUNT : SLIDER_SAMPLE_COUNT;
      const [layer, samples] = await Promise.all(
        [fetchLayer(source, keptIndex), fetchScaleSamples(source, this.#sampleCount, sampleCount)]);
      if (isCurrent()) {
        this.#sampleCount = Math.max(this.#sampleCount, sampleCount);
        this.#scale = mergeRanges([this.#scale ?? layer, layer, ...samples]);
        this.#shownLayer = layer;
        this.#drawShownLayer();
        setText("map-label", label);
        setText("map-time", formatModelTime(source.run, keptIndex));
        this.#slider.ariaValueText = label;
        this.#shownIndex = index;
      }
    } catch (error) {
      if (isCurrent()) setText("map-label", `${label}: ${error.message}`);
      this.#shownIndex = null;
    }
    this.#isLoading = false;
    const hasMoved = this.#slider.valueAsNumber !== index &&
      !(this.#followsLastSlice && index === source.slices.length);
    if (!isCurrent() || hasMoved) this.#loadSelectedState();
  }
}
