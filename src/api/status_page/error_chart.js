// Each saved slice's certified error bound, against the budget that it had to meet.

import { getElement, renderLegend, setText } from "./dom.js";
import { formatErrorBound, getErrorUnits } from "./format.js";
import { Plot, computeTicks } from "./plot.js";

// A step function, because a slice's value holds for all its time steps.
function drawSeries(plot, className, values) {
  if (values.length === 0) return;
  const segments = values.map((value, index) =>
    `V${plot.scaleY(value).toFixed(1)}H${plot.scaleX(index + 1).toFixed(1)}`);
  plot.drawPath(`line ${className}`, `M${plot.left} ${plot.scaleY(values[0])}${segments.join("")}`);
}

export function renderErrorChart(run, slices) {
  const units = getErrorUnits(run);
  const isExact = run.tolerance === 0 || run.scheme.method === "sequential";
  setText("error-title", units ? `Certified error (${units})` : "Certified error");
  renderLegend("error-legend", isExact ? {} : { bound: "bound", budget: "budget" });
  getElement("error-note").hidden = !isExact || run.accepted_count === 0 || run.error_bound !== 0;
  getElement("error-chart").toggleAttribute("hidden", isExact);
  if (isExact) return;
  const yRange = [0, run.tolerance];
  const plot = new Plot(getElement("error-chart"), [0, run.slice_count], yRange);
  plot.drawAxes(computeTicks(yRange, 5), formatErrorBound);
  drawSeries(plot, "budget", run.error_budgets);
  drawSeries(plot, "bound", slices.map((slice) => slice.own_error_bound ?? slice.error_bound));
}
