// Links to other nodes, for when the node that serves this page does not answer.

import { getToken } from "./api.js";
import { createElement } from "./dom.js";
import { compareText } from "./format.js";
import { isStorageNode } from "./node_conditions.js";

const MAX_LINK_COUNT = 5;
const MAX_PROBE_COUNT = 32;
const PROBE_INTERVAL_MS = 5000;
const TOKEN_REQUEST = "parareal-token-request";

const answerTimesMs = new Map(); // By API URL.
const openedOrigins = new Map(); // By the window of each tab that a link has opened.
let lastProbeTimeMs = -Infinity;

// Nodes with adjacent names often fail together.
function selectEvenly(nodes, maxCount) {
  const count = Math.min(maxCount, nodes.length);
  const stride = (nodes.length - 1) / Math.max(1, count - 1);
  return Array.from({ length: count }, (_, index) => nodes[Math.round(index * stride)]);
}

// An image is the only request to another origin that the content security policy allows.
function probeNodes(nodes) {
  if (Date.now() < lastProbeTimeMs + PROBE_INTERVAL_MS) return;
  lastProbeTimeMs = Date.now();
  for (const node of selectEvenly(nodes, MAX_PROBE_COUNT)) {
    const image = new Image();
    image.addEventListener("load", () => answerTimesMs.set(node.api_url, Date.now()));
    image.src = `${node.api_url}/page/icon.svg?time_ms=${lastProbeTimeMs}`;
  }
}

function createNodeLink(node) {
  const link = createElement("a", { href: `${node.api_url}/${location.hash}` }, node.name);
  link.addEventListener("click", (event) => {
    event.preventDefault();
    openedOrigins.set(open(link.href), link.origin);
  });
  return link;
}

// A probe also fails if the browser does not yet trust that node's certificate, so without any
// answer the links are spread over the failure domains.
export function createNodeLinks(cluster) {
  const nodes = cluster.nodes.filter(isStorageNode).filter((node) =>
    node.alive && node.name !== cluster.answering_node && /^https?:\/\//.test(node.api_url));
  nodes.sort((left, right) =>
    compareText(left.failure_domain, right.failure_domain) || compareText(left.name, right.name));
  probeNodes(nodes);
  const answeringNodes =
    nodes.filter((node) => Date.now() < answerTimesMs.get(node.api_url) + 2 * PROBE_INTERVAL_MS);
  return selectEvenly(answeringNodes.length > 0 ? answeringNodes : nodes, MAX_LINK_COUNT)
    .map(createNodeLink);
}

// A tab that a link has opened requests the token from its opener once it has loaded. A token in
// the URL would stay in the browser's history if that node did not answer.
export function startTokenExchange(handleToken) {
  addEventListener("message", ({ source, origin, data }) => {
    if (data === TOKEN_REQUEST && openedOrigins.get(source) === origin) {
      source.postMessage({ token: getToken() }, origin);
    } else if (source === opener && typeof data?.token === "string" && getToken() === null) {
      handleToken(data.token);
    }
  });
  if (getToken() === null) opener?.postMessage(TOKEN_REQUEST, "*");
}
