// The nodes, as one square each for an overview and as a table.

import { createBadge, createElement, getElement, renderLegend, updateChildren } from "./dom.js";
import { MISSING_VALUE, compareText, formatBytes, formatPercent } from "./format.js";
import { isStorageNode } from "./node_conditions.js";
import { Table } from "./table.js";

// The conditions that need attention come first.
const CONDITIONS = [
  "down", "disk-full", "faulty", "relayed", "draining", "drained", "stopped", "up", "departed",
  "removed",
];
const CONDITION_NOTES = {
  draining: "not yet safe to stop", drained: "safe to stop", stopped: "no run refers to it",
};
const MIN_BUSY_LOAD = 0.5;

function describeNode(node) {
  return [
    CONDITION_NOTES[node.condition],
    node.drainObstacle,
    ...(node.model_faults ?? []).map((fault) => `${fault.model}: ${fault.message}`),
    node.bad_links && "most of its links are broken or slow",
    node.relayed_peers && `no direct link to ${node.relayed_peers.join(", ")}`,
  ].filter(Boolean).join(" · ") || node.api_url;
}

// In the words of the legend.
function describeLoad(node) {
  if (!node.alive) return "";
  return node.load >= MIN_BUSY_LOAD ? "busy" : "idle";
}

function getRole(node) {
  return isStorageNode(node) ? "storage" : "compute";
}

function createTextColumn(label, className, getText) {
  return { label, className, getSortValue: getText, createContent: getText };
}

const COLUMNS = [
  createTextColumn("Name", "name", (node) => node.name),
  {
    label: "State", className: "state", createContent: (node) => createBadge(node.condition),
    getSortValue: (node) => CONDITIONS.indexOf(node.condition),
  },
  createTextColumn("Role", "role muted", getRole),
  {
    label: "Load of slots", className: "load number", getSortValue: (node) => node.load,
    createContent: (node) =>
      (node.alive ? `${formatPercent(node.load)} of ${node.solve_slots}` : MISSING_VALUE),
  },
  {
    label: "Free disk", className: "disk number", getSortValue: (node) => node.free_disk_bytes,
    createContent: (node) => (node.alive ? formatBytes(node.free_disk_bytes) : MISSING_VALUE),
  },
  createTextColumn("Failure domain", "domain muted", (node) => node.failure_domain),
  createTextColumn("Details", "details muted", describeNode),
];

function createSquare(node) {
  const square = createElement("div", { class: node.condition, title: node.name });
  square.style.setProperty("--load", formatPercent(node.load));
  return square;
}

export class NodeList {
  #table = new Table({
    idPrefix: "node",
    columns: COLUMNS,
    getKey: (node) => node.name,
    getSearchFields: (node) => ({
      name: node.name, state: node.condition, domain: node.failure_domain, load: describeLoad(node),
      role: getRole(node),
    }),
  });

  constructor() {
    renderLegend("node-legend", {
      idle: "idle", busy: "busy", draining: "draining or relayed", down: "down, full or faulty",
      removed: "out of service",
    });
    getElement("node-grid").addEventListener("click", (event) =>
      this.#table.setFilter(event.target.title));
  }

  // Each node has its `condition`.
  update(unsortedNodes) {
    const nodes = unsortedNodes.toSorted((left, right) =>
      isStorageNode(right) - isStorageNode(left) || compareText(left.name, right.name));
    updateChildren(getElement("node-grid"), nodes.map(createSquare));
    this.#table.update(nodes.toSorted((left, right) =>
      CONDITIONS.indexOf(left.condition) - CONDITIONS.indexOf(right.condition)));
  }
}
