// One column per slice. A saved slice has one cell per fine solve. An unsaved one has one cell per
// sweep that has reached it, or per fine solve in a single sweep. Its top cell shows its phase.

import { isSolved } from "./api.js";
import { getElement, renderLegend } from "./dom.js";
import { Plot, computeTicks, formatRectanglePath } from "./plot.js";

const MIN_VISIBLE_SLICE_COUNT = 96;
const MIN_ROW_COUNT = 4;
const OVERVIEW_HEIGHT_PX = 18;
const PHASE_CLASSES = {
  waiting_for_predecessor: "visited",
  fetching: "waiting",
  queued: "waiting",
  correcting: "correcting",
  solving: "solving",
  saving: "solved",
  unreachable: "unreachable",
};

function getColumns(slices, activity, isSingleSweep) {
  const savedColumns = slices.map((slice) => ({
    index: slice.slice_index, height: slice.fine_solve_count, body: "saved", top: "saved",
  }));
  const activeColumns = activity
    .filter((slice) => slice.slice_index >= slices.length)
    .map((slice) => {
      const top = isSolved(slice) ? "solved" : PHASE_CLASSES[slice.phase] ?? "visited";
      const minimumHeight = top === "visited" ? 0 : 1;
      // The later inputs of a single sweep only extend its window.
      const sweepCount = Math.min(slice.consumed_input_count, isSingleSweep ? 1 : Infinity);
      const height = Math.max(minimumHeight, sweepCount, slice.fine_solve_count);
      return { index: slice.slice_index, height, body: "visited", top };
    });
  return [...savedColumns, ...activeColumns].filter((column) => column.height > 0);
}

// While slices are active, the chart follows them.
function getVisibleRange(sliceCount, savedCount, columns) {
  const endIndex = (columns.at(-1)?.index ?? 0) + 1;
  if (endIndex <= savedCount) return [0, sliceCount];
  const width = Math.min(sliceCount, Math.max(MIN_VISIBLE_SLICE_COUNT, endIndex - savedCount + 16));
  const first = Math.round((savedCount + endIndex - width) / 2);
  const clampedFirst = Math.max(0, Math.min(sliceCount - width, first));
  return [clampedFirst, clampedFirst + width];
}

// Draws one path per colour, because thousands of elements would be slow.
function drawCells(plot, columns) {
  const cellWidth = plot.scaleX(1) - plot.scaleX(0);
  const cellHeight = plot.scaleY(0) - plot.scaleY(1);
  const columnGap = cellWidth >= 4 ? 1 : 0;
  const rowGap = cellHeight >= 4 ? 1 : 0;
  const paths = new Map();
  for (const column of columns) {
    for (let row = 1; row <= column.height; ++row) {
      const className = row === column.height ? column.top : column.body;
      const rectangle = formatRectanglePath(
        plot.scaleX(column.index), plot.scaleY(row), cellWidth - columnGap, cellHeight - rowGap);
      paths.set(className, (paths.get(className) ?? "") + rectangle);
    }
  }
  for (const [className, pathData] of paths) plot.drawPath(`cells ${className}`, pathData);
}

// A strip for the whole run, with the visible range outlined.
function drawOverview(plot, sliceCount, savedCount, columns) {
  const scale = (plot.right - plot.left) / sliceCount;
  const formatRange = ([first, end], top = 9, height = 6) =>
    formatRectanglePath(plot.left + first * scale, top, (end - first) * scale, height);
  const drawRange = (className, ...geometry) => plot.drawPath(className, formatRange(...geometry));
  drawRange("cells idle", [0, sliceCount]);
  const unsavedColumns = columns.filter((column) => column.index >= savedCount);
  for (const [className, group] of Map.groupBy(unsavedColumns, (column) => column.top)) {
    const rectangles = group.map(({ index }) => formatRange([index, index + 1]));
    plot.drawPath(`cells ${className}`, rectangles.join(""));
  }
  drawRange("cells saved", [0, savedCount]);
  if (plot.xRange[1] - plot.xRange[0] < sliceCount) drawRange("viewport", plot.xRange, 6.5, 11);
  plot.drawText(plot.left - 7, 16, "end", "run");
}

export function renderSweepChart(sliceCount, slices, activity, isSingleSweep) {
  renderLegend("sweep-legend", {
    saved: "saved (fine solves)", solved: "solved", solving: "solving", correcting: "correcting",
    waiting: "queued", visited: isSingleSweep ? "waiting" : "sweeps", unreachable: "unreachable",
  });
  const columns = getColumns(slices, activity, isSingleSweep);
  const [first, end] = getVisibleRange(sliceCount, slices.length, columns);
  const visibleColumns = columns.filter((column) => column.index >= first && column.index < end);
  const rowCount = Math.max(MIN_ROW_COUNT, ...visibleColumns.map((column) => column.height));
  const plot = new Plot(getElement("sweep-chart"), [first, end], [0, rowCount], OVERVIEW_HEIGHT_PX);
  plot.drawAxes(computeTicks([0, rowCount], 5, 1), (row) => (row > 0 ? `${row}` : ""));
  drawCells(plot, visibleColumns);
  drawOverview(plot, sliceCount, slices.length, columns);
}
