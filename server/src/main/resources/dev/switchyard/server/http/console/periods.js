// What one tenant has used today and this month, in UTC, and how that went.

import { get } from "./api.js";
import { draw, offer, themeColor } from "./chart.js";
import { byId, dated, duration, el, moment, note, show, table } from "./dom.js";
import { meterOf, readableWindows, valueOf } from "./records.js";

const EVERY_MS = 15_000;
/** A month of hours. */
const CHART_WINDOWS = 744;

let last = null;

export function forgetPeriods() {
  last = null;
  byId("periods").hidden = true;
}

export async function showPeriods(status, tenant) {
  const sizeS = Number(byId("size").value);
  if (last?.tenant === tenant && last.sizeS === sizeS && performance.now() - last.atMs < EVERY_MS) return;
  const asked = (last = { tenant, sizeS, atMs: performance.now() });
  const soFar = (period) => get(`v1/usage?${new URLSearchParams({ tenant, period, so_far: true })}`).catch((error) => ({ error }));
  const [day, month, windows] = await Promise.all([
    soFar(status.log_time.slice(0, 10)),
    soFar(status.log_time.slice(0, 7)),
    readableWindows(status, tenant, sizeS, CHART_WINDOWS).catch(() => []),
  ]);
  if (asked !== last) return;
  byId("periods").hidden = false;
  show("period-totals", periodParts("Today", day), periodParts("This month", month));
  byId("usage-meter").onchange = () => drawUsage(status, windows, sizeS);
  drawUsage(status, windows, sizeS);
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
    name ? [{ label: `each ${duration(sizeS)}, without adjustments`, color: themeColor("accent"), data }] : []);
}
