// The verdict in the header, the banner for stale data, and the list of warnings.

import { createElement, getElement, joinNodes, setText, updateChildren } from "./dom.js";
import { formatClock, formatQuantity } from "./format.js";
import { isStorageNode } from "./node_conditions.js";
import { createNodeLinks } from "./node_links.js";
import { listWarnings } from "./warnings.js";

const MAX_UNSTATED_AGE_MS = 10_000;

// Returns "" unless the node cannot check the token, or the runs are missing or stale while at most
// half of the nodes are alive.
function describeLostMajority({ clusterPoller, runPoller }) {
  if (clusterPoller.error?.message.startsWith("cannot check the token")) {
    return "it reaches no majority of the nodes that hold this token. The cluster's own token " +
      "needs none";
  }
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
function describeStaleness(pollers) {
  const { clusterPoller, runPoller, livenessPoller } = pollers;
  const lostMajority = describeLostMajority(pollers);
  const poller =
    lostMajority ? runPoller : [clusterPoller, runPoller].find((candidate) => candidate.isStale);
  if (!poller) return [];
  const name = clusterPoller.value?.answering_node ?? location.host;
  const subject = poller === clusterPoller ? "nodes" : "runs";
  const isAnswering = poller === runPoller || (livenessPoller.value && !livenessPoller.isStale);
  const silence = isAnswering ? `has not listed the ${subject}` : "does not answer";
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
  const { clusterPoller, runPoller } = pollers;
  if (describeLostMajority(pollers)) return ["No majority", "failed"];
  if (clusterPoller.isStale || runPoller.isStale) return ["Out of date", "failed"];
  if (warningCount > 0) return [formatQuantity(warningCount, "warning"), "stalled"];
  if (!clusterPoller.value || !runPoller.value) return ["Loading", "queued"];
  return runPoller.value.stateCounts ? ["Partly checked", "queued"] : ["Healthy", "complete"];
}

export function renderHealth(pollers, nodes, runs) {
  const { clusterPoller, runPoller } = pollers;
  const warnings = listWarnings(nodes, runs, runPoller.value?.dataSetList);
  const items = warnings.map((content) => createElement("li", {}, ...content));
  updateChildren(getElement("warnings"), items);
  const staleness = describeStaleness(pollers);
  showBanner(staleness);
  const { classList } = getElement("dashboard");
  classList.toggle("stale-nodes", clusterPoller.isStale);
  classList.toggle("stale-runs", staleness.length > 0);

  const [verdict, className] = getVerdict(pollers, warnings.length);
  setText("health", verdict);
  getElement("health").className = `badge ${className}`;
  document.title = `${verdict} · parareal`;
  if (!clusterPoller.value) return;
  const listedAtMs = runPoller.value?.listedAtMs;
  const listingAge = clusterPoller.updatedAtMs - listedAtMs > MAX_UNSTATED_AGE_MS
    ? `, ${runPoller.value.stateCounts ? "" : "ended "}runs ${formatClock(listedAtMs)}` : "";
  setText("connection-status", `${clusterPoller.value.answering_node} · updated ` +
    `${formatClock(clusterPoller.updatedAtMs)}${listingAge}`);
}
