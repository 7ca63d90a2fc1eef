// What one tenant has used today and this month, in UTC, and how that went.

import { get } from "./api.js";
import { draw, offer, themeColor } from "./chart.js";
import { byId, dated, duration, el, moment, note, show, table } from "./dom.js";
import { isIncomplete, meterOf, readableWindows, valueOf } from "./records.js";

const EVERY_MS = 15_000;
/** A month of hours. */
const CHART_WINDOWS = 744;
/** One call reads 50,000 windows. This leaves room for the smaller ones at the period's end. */
const MOST_WINDOWS = 45_000;

let last = null;

export function forgetPeriods() {
  last = null;
  byId("periods").hidden = true;
}

export async function showPeriods(status, tenant) {
  const sizeS = Number(byId("size").value);
  if (last?.tenant === tenant && last.sizeS === sizeS && performance.now() - last.atMs < EVERY_MS) return;
  const asked = (last = { tenant, sizeS, atMs: performance.now() });
  const soFar = (span) => get(`v1/usage?${new URLSearchParams({ tenant, ...span, so_far: true, incomplete: true })}`).catch((error) => ({ error }));
  const [day, month, windows] = await Promise.all([
    readPeriod("Today", status.log_time.slice(0, 10), status, soFar),
    readPeriod("This month", status.log_time.slice(0, 7), status, soFar),
    readableWindows(status, tenant, sizeS, CHART_WINDOWS).catch(() => []),
  ]);
  if (asked !== last) return;
  byId("periods").hidden = false;
  show("period-totals", day, month);
  byId("usage-meter").onchange = () => drawUsage(status, windows, sizeS);
  drawUsage(status, windows, sizeS);
}

/** Where even the largest windows are too many for one call, it comes in parts. Distinct counts of those cannot be added up. */
async function readPeriod(name, period, { settings, log_time: now }, soFar) {
  const partMs = MOST_WINDOWS * Math.max(...settings.windows_s) * 1000;
  const starts = [];
  for (let fromMs = Date.parse(period); fromMs <= Date.parse(now); fromMs += partMs) starts.push(fromMs);
  if (starts.length === 1) return periodParts(name, await soFar({ period }));
  const parts = [];
  for (const fromMs of starts) {
    const [from, to] = [fromMs, fromMs + partMs].map((ms) => new Date(ms).toISOString());
    const usage = await soFar({ from, to });
    const saysNothing = usage.sealed && usage.status !== "incomplete" && !usage.adjusted_totals?.length;
    if (!saysNothing) parts.push(...periodParts(`${name}, from ${moment(from)}`, usage));
  }
  return parts;
}

function periodParts(name, { error, status, sealed, through, adjusted_totals: totals, levels_in_doubt: doubt, lacks_corrections_after: lacking, ambiguous_keys: keys }) {
  const heading = el("p", el("b", name), el("small.muted", through ? ` until ${moment(through)} UTC, with adjustments` : ""));
  if (error) return [heading, el("p.bad", error.message)];
  return [
    heading,
    status === "incomplete" && el("p.warn", `This is known to be incomplete${doubt ? `: ${doubt}` : ""}.`),
    !sealed && note("This is not sealed, so it may still change."),
    lacking && el("p.warn", `This lacks any correction that a lost cluster made after its backup of ${moment(lacking)} UTC.`),
    keys?.length > 0 && el("p.warn", `The events do not say for sure what runs: ${keys.join("; ")}`),
    totals?.length ? table(["Meter", "#Value"], totals.map((row) => [meterOf(row), valueOf(row)])) : note("No usage in a final window."),
  ];
}

const nameOf = ({ meter, aggregate, dimensions = {} }) =>
  [meter, aggregate, ...Object.entries(dimensions).map((pair) => pair.join("="))].filter(Boolean).join(" ");

/** A level's rows are its changes, which say nothing of a window's usage. */
function drawUsage(status, windows, sizeS) {
  const rowsOf = ({ totals }) => (totals ?? []).filter(({ aggregate }) => aggregate !== "level");
  const shown = windows.slice(Math.max(0, windows.findIndex((window) => rowsOf(window).length > 0))).filter(({ totals }) => totals);
  const name = offer("usage-meter", [...new Set(shown.flatMap(rowsOf).map(nameOf))].sort());
  const data = shown.map((window) => rowsOf(window).find((row) => nameOf(row) === name)).map((row) => (row ? Number(row.value ?? row.sum) : null));
  draw("usage-chart", "bar", shown.map(({ start }) => dated(start, status.log_time)),
    name ? [{ label: `each ${duration(sizeS)}, without adjustments${shown.some(isIncomplete) ? "; some are incomplete" : ""}`, color: themeColor("accent"), data }] : []);
}
