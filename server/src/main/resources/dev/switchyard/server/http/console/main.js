// Signs in, then reads the cluster once a second and hands each reply to its part of the page.

import { forgetToken, get, hasToken, setToken, takeTokenFromAddress } from "./api.js";
import { byId, note, pill, show } from "./dom.js";
import { forgetEvents, listEvents } from "./events.js";
import { alertBox, alertsOf, showNodes, showSummary, showVersions } from "./health.js";
import { forgetPeriods, showPeriods } from "./periods.js";
import { listenToButtons, showRamp } from "./ramp.js";
import { chooseTenant, lookUp, showDifferences, showTrail, showWindowSizes } from "./records.js";
import { showAcks, showTotals } from "./trends.js";
import { showWindows } from "./windows.js";

const REFRESH_MS = 1000;
const TRAIL_PAGE = 200;
const MOST_TRAIL = 10_000;
const PROBLEM = "switchyard-sign-in-problem";
const page = document.querySelector("main");

let status;
let ledgerAlert;
let trailLimit = TRAIL_PAGE;
let knownTrail = [];
const inFlight = new Set();

/** Each part has at most one read in flight, so a part that hangs neither piles up nor holds the others back. */
async function once(part, read) {
  if (inFlight.has(part)) return;
  inFlight.add(part);
  try {
    await read();
  } finally {
    inFlight.delete(part);
  }
}

async function readStatus() {
  try {
    status = await get("v1/status?partial=true");
  } catch (error) {
    if (error.status === 401) return signOut(error.message);
    page.hidden = false;
    page.classList.add("stale");
    show("summary", pill("bad", "No answer"));
    show("alerts", alertBox("bad", "This node does not answer", "What you see is old. Any other node serves the same console."));
    return;
  }
  page.hidden = false;
  page.classList.remove("stale");
  show("alerts", alertsOf(status), ledgerAlert);
  showSummary(status);
  showRamp(status);
  showVersions(status);
  showWindowSizes(status);
  if (status.nodes) showNodes(status);
  else show("nodes", note("This token may not see the nodes."));
  once("windows", readWindows);
  once("usage", readUsage);
  once("trail", readTrailAndDifferences);
  byId("trends").hidden = !status.nodes;
  drawIfAllowed("acks", () => showAcks(status));
}

/** A chart that cannot be read stays as it was, with its times. The alerts say why. */
function drawIfAllowed(part, draw) {
  if (status.nodes) once(part, draw).catch(console.warn);
}

async function readUsage() {
  const tenant = await lookUp(status);
  if (tenant) once("periods", () => showPeriods(status, tenant));
}

async function readWindows() {
  try {
    const ledger = await get("v1/ledger");
    showWindows(status, ledger);
    drawIfAllowed("totals", () => showTotals(status, ledger));
    ledgerAlert = null;
  } catch (error) {
    ledgerAlert = alertBox("warn", "The windows cannot be read", error.message);
  }
}

async function readTrailAndDifferences() {
  try {
    const asked = status;
    const limit = trailLimit;
    const { entries } = await get(`v1/trail?limit=${limit}`);
    showTrail(entries);
    byId("older").hidden = entries.length < limit || limit === MOST_TRAIL;
    const { comparisons } = asked.ramp ? await get(`v1/comparisons?version=${encodeURIComponent(asked.ramp.candidate)}`) : {};
    showDifferences(asked, comparisons, await trailSince(comparisons, entries));
  } catch (error) {
    for (const id of ["trail", "differences"]) show(id, note(error.message));
  }
}

/** The trail tells which comparisons are of this ramp and build, so it must reach back past the oldest of them. */
async function trailSince(comparisons = [], newest) {
  if (newest.length < TRAIL_PAGE) return newest;
  const sinceMs = Math.min(...comparisons.map(({ window }) => window.start_s * 1000));
  const joint = knownTrail.findIndex(({ revision }) => revision === newest[0].revision);
  let trail = [...knownTrail.slice(0, Math.max(0, joint)), ...newest];
  while (Date.parse(trail[0].time) >= sinceMs) {
    const { entries } = await get(`v1/trail?limit=${TRAIL_PAGE}&before=${trail[0].revision}`);
    if (!(entries[0]?.revision < trail[0].revision)) break;
    trail = [...entries, ...trail];
  }
  return (knownTrail = trail);
}

function refresh() {
  if (hasToken() && !document.hidden) once("status", readStatus);
}

function showPage() {
  byId("sign-out").hidden = !hasToken();
  byId("sign-in").hidden = hasToken();
  refresh();
}

/** A new page keeps nothing of the last operator's, not even a reply that was on its way. */
function signOut(problem) {
  forgetToken();
  sessionStorage.setItem(PROBLEM, problem);
  location.reload();
}

function onSubmit(id, action) {
  byId(id).onsubmit = (event) => {
    event.preventDefault();
    action();
  };
}

function start() {
  takeTokenFromAddress();
  show("sign-in-problem", sessionStorage.getItem(PROBLEM));
  sessionStorage.removeItem(PROBLEM);
  showPage();
}

onSubmit("sign-in", () => {
  setToken(byId("token").value);
  byId("token").value = "";
  showPage();
});
onSubmit("lookup", () => {
  chooseTenant(byId("tenant").value);
  refresh();
});
onSubmit("event-search", () => byId("tenant").reportValidity() && listEvents());
byId("tenant").oninput = () => {
  chooseTenant(null);
  forgetEvents();
  forgetPeriods();
};
byId("size").onchange = () => byId("lookup").requestSubmit();
byId("older").onclick = () => {
  trailLimit = Math.min(MOST_TRAIL, trailLimit + TRAIL_PAGE);
  refresh();
};
byId("sign-out").onclick = () => signOut("");
listenToButtons(refresh);
addEventListener("hashchange", start);
setInterval(refresh, REFRESH_MS);
start();
