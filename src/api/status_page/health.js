// The verdict in the header, the banner for stale data, and the list of warnings.

import { createElement, getElement, joinNodes, setText, updateChildren } from "./dom.js";
import { formatClock, formatQuantity } from "./format.js";
import { isStorageNode } from "./node_conditions.js";
import { createNodeLinks } from "./node_links.js";
import { listWarnings } from "./warnings.js";

// Returns "" unless the runs are missing or stale while at most half of the nodes are alive.
function describeLostMajority(clusterPoller, runPoller) {
  if (!clusterPoller.value || clusterPoller.isStale) return "";
  if (runPoller.value && !runPoller.isStale) return "";
  const members =
    clusterPoller.value.nodes.filter((node) => isStorageNode(node) && node.mode !== "removed");
  const liveCount = members.filter((node) => node.alive).length;
  if (2 * liveCount > members.length) return "";
  return `it reaches only ${liveCount} of ${members.length} nodes, and needs a majority`;
}

function describeAge(poller) {
  return poller.value ? ` The dimmed figures are from ${formatClock(poller.updatedAtMs)}.` : "";
}

// Returns the banner's content, which is empty while both pollers are current.
function describeStaleness(clusterPoller, runPoller) {
  const lostMajority = describeLostMajority(clusterPoller, runPoller);
  const poller =
    lostMajority ? runPoller : [clusterPoller, runPoller].find((candidate) => candidate.isStale);
  if (!poller) return [];
  const name = clusterPoller.value?.answering_node ?? location.host;
  const subject = poller === clusterPoller ? "nodes" : "runs";
  const silence = poller === clusterPoller ? "does not answer" : "has not listed the runs";
  const cause = lostMajority || (poller.error?.status && poller.error.message);
  const fault = cause ? `cannot list the ${subject}: ${cause}` : silence;
  const links = clusterPoller.value ? createNodeLinks(clusterPoller.value) : [];
  return [
    `${name}, which serves this page, ${fault}.${describeAge(poller)}`,
    ...(links.length > 0 ? [" Try ", ...joinNodes(links), "."] : []),
  ];
}

export function showBanner(content) {
  updateChildren(getElement("error-banner"), content);
  getElement("error-banner").hidden = content.length === 0;
}

// Returns [text, class name].
function getVerdict(pollers, warningCount) {
  if (describeLostMajority(...pollers)) return ["No majority", "failed"];
  if (pollers.some((poller) => poller.isStale)) return ["Out of date", "failed"];
  if (warningCount > 0) return [formatQuantity(warningCount, "warning"), "stalled"];
  return pollers.every((poller) => poller.value) ? ["Healthy", "complete"] : ["Loading", "queued"];
}

export function renderHealth(clusterPoller, runPoller, nodes, runs) {
  const warnings = listWarnings(nodes, runs, runPoller.value?.dataSetList);
  const items = warnings.map((content) => createElement("li", {}, ...content));
  updateChildren(getElement("warnings"), items);
  const staleness = describeStaleness(clusterPoller, runPoller);
  showBanner(staleness);
  const { classList } = getElement("dashboard");
  classList.toggle("stale-nodes", clusterPoller.isStale);
  classList.toggle("stale-runs", staleness.length > 0);

  const [verdict, className] = getVerdict([clusterPoller, runPoller], warnings.length);
  setText("health", verdict);
  getElement("health").className = `badge ${className}`;
  document.title = `${verdict} · parareal`;
  if (!clusterPoller.value) return;
  setText("connection-status",
    `${clusterPoller.value.answering_node} · updated ${formatClock(clusterPoller.updatedAtMs)}`);
}
