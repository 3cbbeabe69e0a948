// One square per node, shaded by its load.

import { createElement, getElement, renderLegend, setText } from "./dom.js";
import { formatBytes, formatPercent } from "./format.js";

const MAX_LISTED_NAME_COUNT = 12;
const nameCollator = new Intl.Collator(undefined, { numeric: true });

function getCondition(node) {
  if (node.mode === "removed") return "removed";
  if (!node.alive) return "down";
  if (node.model_faults) return "faulty";
  return node.mode === "draining" ? "draining" : "busy";
}

function describeNode(node) {
  const condition = getCondition(node);
  return [
    condition === "busy" ? node.name : `${node.name} (${condition})`,
    `load ${formatPercent(node.load)}, solve slots ${node.solve_slots}`,
    `${formatBytes(node.free_disk_bytes)} free`,
    `failure domain ${node.failure_domain}`,
    node.api_url,
    ...(node.model_faults ?? []).map((fault) => `${fault.model}: ${fault.message}`),
    ...(node.relayed_peers ?? []).map((name) => `no direct link to ${name}`),
  ].join(" · ");
}

function describeExceptions(nodes, condition, label) {
  const names = nodes.filter((node) => getCondition(node) === condition).map((node) => node.name);
  if (names.length === 0) return "";
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  const suffix = omittedCount > 0 ? ` and ${omittedCount} more` : "";
  return `${label}: ${names.slice(0, MAX_LISTED_NAME_COUNT).join(", ")}${suffix}. `;
}

export function initializeNodeGrid() {
  renderLegend("node-legend", {
    idle: "idle", busy: "busy", draining: "draining", faulty: "faulty", down: "down",
    removed: "removed",
  });
  const grid = getElement("node-grid");
  grid.addEventListener("pointerover", (event) =>
    setText("node-description", event.target.getAttribute("aria-label") ?? ""));
  grid.addEventListener("pointerleave", () => setText("node-description", ""));
}

export function renderNodeGrid(unsortedNodes) {
  const nodes = unsortedNodes.toSorted((left, right) => nameCollator.compare(left.name, right.name));
  const grid = getElement("node-grid");
  if (grid.children.length !== nodes.length) {
    grid.replaceChildren(...nodes.map(() => createElement("div", { role: "img" })));
  }
  nodes.forEach((node, index) => {
    const square = grid.children[index];
    square.className = getCondition(node);
    square.setAttribute("aria-label", describeNode(node));
    square.style.setProperty("--load", formatPercent(node.load));
  });
  setText(
    "node-exceptions",
    describeExceptions(nodes, "down", "Down") + describeExceptions(nodes, "faulty", "Faulty") +
      describeExceptions(nodes, "draining", "Draining"),
  );
}
