// The parts that list what happened: a ramp's differences, one tenant's totals and the audit trail.

import { get } from "./api.js";
import { byId, dated, duration, el, grouped, moment, note, pill, plural, show, table, versionLabel } from "./dom.js";
import { isAbandoned } from "./ramp.js";

const LOOKUP_WINDOWS = 6;
const SEARCHED_WINDOWS = 200;
const SEARCH_EVERY_MS = 15_000;
const SHOWN_ADJUSTMENTS = 10;
const ADJUSTMENT_PAGES = 20;

let chosen = null;

/** The first epoch of the last ramp. A plan always begins one, and a step by hand does if the one before has ended. */
function firstEpoch(trail) {
  const moves = trail.filter(({ action }) => (action.startsWith("ramp_") && action !== "ramp_schedule") || action === "rollback");
  const hasEnded = (move) => ["ramp_complete", "ramp_stop", "rollback"].includes(move?.action);
  return moves.findLast(({ action }, i) => action === "ramp_start" || (action === "ramp_set" && hasEnded(moves[i - 1])))?.epoch ?? 0;
}

/** `ofCandidate` may reach back to its earlier ramps. */
export function showDifferences({ ramp, log_time: now }, ofCandidate, trail) {
  if (!ramp) return show("differences", note("No ramp yet. A ramp plan starts with a shadow run."));
  const { base, candidate } = ramp;
  const since = firstEpoch(trail);
  const ofRamp = ofCandidate.filter(({ epoch }) => epoch >= since);
  // What a build showed says nothing of the one that it was patched to. But the guard patches
  // as it rolls back, which is when the rows are wanted most.
  const patches = trail.filter(({ action, actor, detail }) =>
    action === "patch" && actor !== "(guard)" && detail.startsWith(`${candidate} to `));
  const ofBuild = ofRamp.filter(({ window }) => !patches.some(({ time }) => Date.parse(time) >= window.start_s * 1000));
  const compared = ofBuild.filter(({ complete, rows }) => complete && rows > 0);
  if (compared.length === 0) {
    return show("differences", note(ofBuild.some(({ complete }) => !complete) ? `${candidate} fell too far behind to be compared with ${base}.`
      : ofRamp.length > ofBuild.length ? `No present build of ${candidate} has been compared with ${base}.`
        : `${candidate} has not been compared with ${base} in this ramp.`));
  }
  // The first forbidden difference is the one that ends a ramp.
  const forbidden = compared.filter((each) => each.forbidden > 0).at(isAbandoned(ramp) ? 0 : -1);
  const shown = forbidden ?? compared.findLast(({ differing }) => differing > 0) ?? compared.at(-1);
  const start = dated(new Date(shown.window.start_s * 1000).toISOString(), now);
  show("differences",
    el("p", verdict(shown), ` ${candidate} against ${base}, window ${start}: ${plural(shown.rows, "row")} compared.`),
    note(`${compared.filter(({ differing }) => !differing).length} of its last ${plural(compared.length, "window")} matched.`),
    shown.differing > shown.largest.length && note(`These are the first ${shown.largest.length}. To find another, run: switchyard diff --tenant TENANT`),
    shown.differing > 0 && differenceTable(shown, ramp));
}

function verdict({ differing, forbidden }) {
  if (differing === 0) return pill("good", "Identical");
  const allowed = differing - forbidden;
  return pill(forbidden ? "bad" : "warn", `${plural(differing, "row")} differing${allowed ? `, ${grouped(allowed)} allowed` : ""}`);
}

/** The candidate is the other side while it is in shadow, and the owner once it has buckets. */
function differenceTable({ version, largest }, { base, candidate }) {
  const sides = version === candidate ? ["owner", "other"] : ["other", "owner"];
  return table(["Tenant", "Meter", `#${base}: sum (count)`, `#${candidate}: sum (count)`], largest.map((row) => [
    row.tenant,
    described(row.meter, [row.detail, row.allowed && "allowed"]),
    ...sides.map((side) => [grouped(row[`${side}_sum`]), el("small.muted", ` (${grouped(row[`${side}_count`])})`)]),
  ]));
}

export function showTrail(entries) {
  show("trail", entries.length === 0 ? note("Nothing yet.") : table(["Log time", "By", "Action", "Detail", "#Epoch"],
    entries.toReversed().map(({ time, actor, action, detail, epoch }) =>
      [moment(time), actor, el("b", action.replaceAll("_", " ")), detail, epoch])));
}

export function showWindowSizes(status) {
  if (byId("size").length > 0) return;
  for (const sizeS of status.settings.windows_s) byId("size").add(new Option(duration(sizeS), sizeS));
}

export function chooseTenant(name) {
  chosen = name === null ? null : { name, lastUsage: new Map() };
  show("usage");
}

/** Returns the name that it showed. */
export async function lookUp(status) {
  const asked = chosen;
  if (!asked) return;
  const sizeS = Number(byId("size").value);
  try {
    const read = async (tenant) => {
      const [windows, adjustments] = await Promise.all([
        readableWindows(status, tenant, sizeS, LOOKUP_WINDOWS),
        adjustmentsOf(tenant, duration(sizeS)),
      ]);
      // The search is costly, so its result is kept for a while. A late event can outdate it.
      const isFresh = performance.now() - asked.lastUsage.get(tenant)?.atMs < SEARCH_EVERY_MS;
      if (windows.some(hasUsage)) asked.lastUsage.delete(tenant);
      else if (!isFresh) asked.lastUsage.set(tenant, { ...(await lastUsage(status, tenant)), atMs: performance.now() });
      return { tenant, windows, adjustments, last: asked.lastUsage.get(tenant) };
    };
    // A name can end in a space, but one that was pasted seldom means to.
    let found = await read(asked.name);
    const trimmed = asked.name.trim();
    if (trimmed && trimmed !== asked.name && found.last && !found.last.window) found = await read(trimmed);
    if (asked !== chosen) return;
    show("usage", note(`Tenant “${found.tenant}”`), found.last && lastUsageParts(status, found.last),
      found.last && note("Levels and backfills bill without an event in a window. The usage so far includes them."),
      found.windows.some(isIncomplete) && el("p.warn", "An incomplete window may lack usage, as after a restore. It shows what this cluster has."),
      usageTable(status, found.windows), adjustmentTable(status, found.adjustments));
    return found.tenant;
  } catch (error) {
    if (asked === chosen) show("usage", el("p.bad", error.message));
  }
}

export const isIncomplete = ({ status }) => status === "incomplete";
const hasUsage = ({ totals }) => totals?.length > 0;

async function newestWindows(status, tenant, sizeS, count) {
  const to = new Date((Math.floor(Date.parse(status.log_time) / 1000 / sizeS) + 1) * sizeS * 1000);
  const from = new Date(to - count * sizeS * 1000);
  const query = new URLSearchParams({ window: `${sizeS}s`, from: from.toISOString(), to: to.toISOString(), incomplete: true });
  return (await get(`v1/usage?tenant=${encodeURIComponent(tenant)}&${query}`)).windows;
}

/** One window that has expired refuses the whole span. */
export async function readableWindows(status, tenant, sizeS, count) {
  try {
    return count === 0 ? [] : await newestWindows(status, tenant, sizeS, count);
  } catch (error) {
    if (error.status !== 410) throw error;
    return readableWindows(status, tenant, sizeS, count >> 1);
  }
}

/** Small windows first, since a large one that is still pending has no totals. */
async function lastUsage(status, tenant) {
  let since;
  for (const sizeS of status.settings.windows_s) {
    const windows = await readableWindows(status, tenant, sizeS, SEARCHED_WINDOWS);
    const window = windows.findLast(hasUsage);
    if (window) return { window, sizeS };
    since = windows.find(({ totals }) => totals)?.start ?? since;
  }
  return { since };
}

function lastUsageParts(status, { window, sizeS, since }) {
  if (!window) return el("p.warn", `No final window${since ? ` since ${moment(since)}` : ""} has usage under this name.`);
  return [el("p", `Its last usage was in this ${duration(sizeS)} window:`), usageTable(status, [window]), note("The newest windows:")];
}

function usageTable(status, windows) {
  return table(["Window", "State", "Meter", "Owner", "#Count", "#Value"], windows.toReversed().flatMap((window) => usageRows(status, window)));
}

/** The feed runs oldest first, so the newest are at the end of the last page. */
async function adjustmentsOf(tenant, size) {
  const found = { newest: [], count: 0, complete: false };
  for (let page = 0, after = 0; page < ADJUSTMENT_PAGES && !found.complete; page++) {
    const { adjustments, next, cursor } = await get(`v1/adjustments?${new URLSearchParams({ tenant, after, limit: 10000 })}`);
    const ofSize = adjustments.filter(({ window }) => window === size);
    found.newest = [...found.newest, ...ofSize].slice(-SHOWN_ADJUSTMENTS);
    found.count += ofSize.length;
    found.complete = adjustments.length === 0;
    after = cursor ?? next;
  }
  return found;
}

function adjustmentTable(status, { newest, count, complete }) {
  if (count === 0) return [];
  const signed = (number) => (Number(number) > 0 ? "+" : "") + grouped(number);
  const part = !complete ? "; there are more" : count > newest.length ? `; these are the last ${newest.length}` : "";
  return [
    note(`${plural(count, "adjustment")} to windows of this size, beside their totals${part}.`),
    table(["Window", "Reason", "Meter", "Version", "#Count", "#Value"], newest.toReversed().map((each) => [
      moment(each.start), each.reason, meterOf(each), versionLabel(status, each.version),
      signed(each.count), (each.aggregate ?? "sum") === "sum" ? signed(each.sum) : valueOf(each)])),
  ];
}

function usageRows(status, window) {
  const tone = { pending: "muted", final: "good" }[window.status] ?? "warn";
  const state = pill(tone, window.sealed ? "sealed" : window.status);
  const head = [dated(window.start, status.log_time), state];
  if (!window.totals?.length) return [[...head, window.totals && el("span.muted", "no events"), "", "", ""]];
  return window.totals.map((row, index) =>
    [...(index ? ["", ""] : head), meterOf(row), versionLabel(status, row.owner), grouped(row.count), valueOf(row)]);
}

export function meterOf({ meter, aggregate, dimensions = {}, without_value: without }) {
  const pairs = Object.entries(dimensions).map(([name, value]) => `${name}=${value}`);
  return described(meter, [aggregate, ...pairs, without && `${grouped(without)} without a value`]);
}

export function valueOf({ aggregate, value, sum }) {
  const result = aggregate ? value : sum;
  return result === undefined ? el("span.muted", "none") : grouped(result);
}

function described(meter, details) {
  const said = details.filter(Boolean).join(", ");
  return said ? [meter, el("small.muted", ` ${said}`)] : meter;
}
