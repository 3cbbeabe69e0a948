// The verdict in the header, the banner for stale data, and the list of warnings.

import { getToken } from "./api.js";
import { createElement, getElement, joinNodes, setText, updateChildren } from "./dom.js";
import { formatClock, formatQuantity } from "./format.js";
import { listWarnings } from "./warnings.js";

const MAX_NODE_LINK_COUNT = 5;

// The token is added only on a click, so that a copied link does not contain it.
function createNodeLink(node) {
  const link = createElement("a", { href: `${node.api_url}/${location.hash}` }, node.name);
  link.addEventListener("click", (event) => {
    event.preventDefault();
    location.assign(
      `${node.api_url}/#token=${encodeURIComponent(getToken())}&${location.hash.slice(1)}`);
  });
  return link;
}

// One link per failure domain, since the nodes of one domain may have failed together.
function createNodeLinks(cluster) {
  const candidates = cluster.nodes.filter((node) =>
    node.alive && node.name !== cluster.answering_node && /^https?:\/\//.test(node.api_url));
  const domains = [...Map.groupBy(candidates, (node) => node.failure_domain).values()];
  return domains.slice(0, MAX_NODE_LINK_COUNT).map(([node]) => createNodeLink(node));
}

function describeAge(poller) {
  return poller.value ? ` The dimmed figures are from ${formatClock(poller.updatedAtMs)}.` : "";
}

// Returns the banner's content, which is empty while both pollers are current.
function describeStaleness(clusterPoller, runPoller) {
  const poller = [clusterPoller, runPoller].find((candidate) => candidate.isStale);
  if (!poller) return [];
  const name = clusterPoller.value?.answering_node ?? location.host;
  const subject = poller === clusterPoller ? "nodes" : "runs";
  const silence = poller === clusterPoller ? "does not answer" : "has not listed the runs";
  const fault =
    poller.error?.status ? `cannot list the ${subject}: ${poller.error.message}` : silence;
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
  if (pollers.some((poller) => poller.isStale)) return ["Out of date", "failed"];
  if (warningCount > 0) return [formatQuantity(warningCount, "warning"), "stalled"];
  return pollers.every((poller) => poller.value) ? ["Healthy", "complete"] : ["Loading", "queued"];
}

export function renderHealth(clusterPoller, runPoller, nodes, runs) {
  const warnings = listWarnings(nodes, runs);
  const items = warnings.map((content) => createElement("li", {}, ...content));
  updateChildren(getElement("warnings"), items);
  showBanner(describeStaleness(clusterPoller, runPoller));
  const { classList } = getElement("dashboard");
  classList.toggle("stale-nodes", clusterPoller.isStale);
  classList.toggle("stale-runs", clusterPoller.isStale || runPoller.isStale);

  const [verdict, className] = getVerdict([clusterPoller, runPoller], warnings.length);
  setText("health", verdict);
  getElement("health").className = `badge ${className}`;
  document.title = `${verdict} · parareal`;
  if (!clusterPoller.value) return;
  setText("connection-status",
    `${clusterPoller.value.answering_node} · updated ${formatClock(clusterPoller.updatedAtMs)}`);
}
