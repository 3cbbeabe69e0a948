// Sign-in, navigation and polling. The URL fragment may hold token=TOKEN and run=RUN_ID.

import { clearToken, fetchJson, getToken, setToken } from "./api.js";
import { getElement } from "./dom.js";
import { createEnsembleTable } from "./ensemble_table.js";
import { renderHealth, showBanner } from "./health.js";
import { addConditions, loadDrainStatuses } from "./node_conditions.js";
import { startTokenExchange } from "./node_links.js";
import { NodeList } from "./node_list.js";
import { Poller } from "./poller.js";
import { RunDetail } from "./run_detail.js";
import { getFullListingIntervalMs, loadRunList } from "./run_list.js";
import { createRunTable, sortRuns } from "./run_table.js";
import { renderSummary } from "./summary.js";

const CLUSTER_INTERVAL_MS = 2000;
// A node describes the cluster from its own memory, but lists the runs by quorum reads.
const CLUSTER_GRACE_MS = 2000;
const RUN_INTERVAL_MS = 3000;
const RUN_GRACE_MS = 8000;
const STALENESS_CHECK_INTERVAL_MS = 500;

let nodes = [];
let runs = [];
const nodeList = new NodeList();
const runTable = createRunTable(navigateToRun);
const ensembleTable = createEnsembleTable((ensembleId) => {
  runTable.setFilter(`ensemble:${ensembleId}`);
  getElement("runs").scrollIntoView();
});
const runDetail = new RunDetail((runId) => runs.find((run) => run.run_id === runId));
const clusterPoller = new Poller({
  load: () => fetchJson("v1/cluster"),
  getIntervalMs: () => CLUSTER_INTERVAL_MS,
  graceMs: CLUSTER_GRACE_MS,
  maxBackoffMs: 0,
  handleUpdate,
});
const runPoller = new Poller({
  load: (previousList) => loadRunList(previousList, nodes),
  getIntervalMs: () => RUN_INTERVAL_MS,
  graceMs: RUN_GRACE_MS,
  handleUpdate,
});
// Whether the node answers a request that needs no token, while it does not describe the cluster.
const livenessPoller = new Poller({
  load: async () => clusterPoller.isStale && Boolean(await fetchJson("v1/health")),
  getIntervalMs: () => STALENESS_CHECK_INTERVAL_MS,
  graceMs: CLUSTER_GRACE_MS,
  maxBackoffMs: 0,
  handleUpdate: updateHealth,
});
const drainPoller = new Poller({
  load: (previousStatuses) => loadDrainStatuses(nodes, previousStatuses),
  getIntervalMs: (statuses) =>
    Math.max(CLUSTER_INTERVAL_MS, statuses?.size === 0 ? 0 : getFullListingIntervalMs(runs)),
  graceMs: RUN_GRACE_MS,
  handleUpdate,
});
const pollers = [
  clusterPoller, runPoller, livenessPoller, drainPoller, runDetail.poller, runDetail.log.poller,
];

function readFragment() {
  // A literal "+" in a token is not an encoded space.
  return new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B"));
}

// Also keeps a token out of the address bar and of bookmarks.
function writeFragment(runId) {
  history.replaceState(null, "", runId ? `#run=${encodeURIComponent(runId)}` : "#");
}

function selectRun(runId) {
  runDetail.select(runId);
  if (runPoller.value) runTable.update(runs, runId);
  if (getToken() !== null) runDetail.poller.start();
}

function openRun(runId) {
  writeFragment(runId);
  selectRun(runId);
  runDetail.scrollIntoView();
}

// Adds a history entry, so that Back returns to the previous selection and scroll position.
function navigateToRun(runId) {
  if (readFragment().get("run") !== runId) history.pushState(null, "");
  openRun(runId);
}

function selectFirstRun() {
  selectRun(runs.find((run) => run.state !== "unavailable")?.run_id ?? null);
}

function updateHealth() {
  if (getToken() === null) return;
  renderHealth({ clusterPoller, runPoller, livenessPoller }, nodes, runs);
  getElement("detail").classList.toggle("stale", clusterPoller.isStale || runDetail.poller.isStale);
}

function handleUpdate(poller) {
  if (poller.error?.status === 401) {
    clearToken();
    updatePolling();
    showBanner(["The token is wrong, or was revoked."]);
    return;
  }
  getElement("dashboard").hidden = false;
  if (poller === runPoller) {
    runs = sortRuns(runPoller.value?.runs ?? []);
    getElement("run-note").hidden = !runPoller.value?.stateCounts;
    const ensembles = runPoller.value?.ensembles ?? [];
    ensembleTable.update(ensembles.toReversed());
    getElement("ensembles").hidden = ensembles.length === 0;
    if (runDetail.runId === null && runPoller.value) {
      selectFirstRun();
    } else if (runPoller.value) {
      runTable.update(runs, runDetail.runId);
    }
  } else {
    const drainStatuses = drainPoller.isStale ? null : drainPoller.value;
    nodes = addConditions(clusterPoller.value?.nodes ?? [], drainStatuses);
    nodeList.update(nodes);
  }
  renderSummary(runPoller.value && runs, clusterPoller.value && nodes, runPoller.value?.stateCounts);
  updateHealth();
}

// Polls while the tab is signed in and visible.
function updatePolling() {
  const isSignedIn = getToken() !== null;
  getElement("token-form").hidden = isSignedIn;
  getElement("session").hidden = !isSignedIn;
  if (!isSignedIn) {
    document.title = "parareal";
    getElement("dashboard").hidden = true;
    getElement("token-input").focus();
  }
  for (const poller of pollers) {
    if (isSignedIn && !document.hidden) poller.start();
    else poller.stop();
  }
  updateHealth();
}

function signIn(token) {
  setToken(token);
  getElement("token-form").reset();
  for (const poller of pollers) poller.reset();
}

function applyFragment() {
  const fragment = readFragment();
  if (fragment.has("token")) signIn(fragment.get("token"));
  const runId = fragment.get("run")?.trim().toLowerCase();
  if (runId) {
    openRun(runId);
  } else {
    writeFragment(null);
    if (runPoller.value) selectFirstRun();
  }
  updatePolling();
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token-input").value);
  updatePolling();
});
getElement("sign-out").addEventListener("click", () => {
  clearToken();
  location.reload(); // Discards the cluster's data too.
});
// The header stays on screen, so scrolling to an element must stop below it.
new ResizeObserver(([{ target }]) => {
  document.documentElement.style.scrollPaddingTop = `${target.offsetHeight}px`;
}).observe(getElement("top-bar"));
addEventListener("hashchange", applyFragment);
document.addEventListener("visibilitychange", updatePolling);
setInterval(updateHealth, STALENESS_CHECK_INTERVAL_MS);
applyFragment();
startTokenExchange((token) => {
  signIn(token);
  updatePolling();
});
