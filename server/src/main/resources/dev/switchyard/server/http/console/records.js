// The parts that list what happened: shadow differences, one tenant's totals and the audit trail.

import { get } from "./api.js";
import { byId, clock, duration, el, grouped, note, pill, plural, show, table, versionLabel } from "./dom.js";

const MAX_DIFFERENCES = 6;
const LOOKUP_WINDOWS = 6;
const SHOWN_TRAIL = 8;
const SHOWN_ADJUSTMENTS = 10;
const ADJUSTMENT_PAGES = 20;

let chosen = null;

/** What a build showed says nothing of the one that it was patched to. */
export function showDifferences(ofAnyBuild, trail) {
  const patches = trail.filter(({ action }) => action === "patch");
  const comparisons = ofAnyBuild.filter(({ version, window }) => !patches.some(({ time, detail }) =>
    detail.startsWith(`${version} to `) && Date.parse(time) >= window.start_s * 1000));
  const complete = comparisons.filter((comparison) => comparison.complete);
  const newest = complete.at(-1);
  if (!newest) {
    show("differences", note(comparisons.length
      ? "The shadow fell too far behind to be compared."
      : "No present build has run in shadow. A ramp plan starts with a shadow run."));
    return;
  }
  const ofVersion = complete.filter((comparison) => comparison.version === newest.version);
  const shown = ofVersion.findLast((comparison) => comparison.differing > 0) ?? newest;
  const start = clock(new Date(shown.window.start_s * 1000).toISOString());
  const counted = (count, sum) => [grouped(sum), el("small.muted", ` (${grouped(count)})`)];
  show("differences",
    el("p",
      shown.differing ? pill("bad", `${plural(shown.differing, "row")} differing`) : pill("good", "Identical"),
      ` ${shown.version} in shadow, window ${start}: ${plural(shown.rows, "row")} compared.`),
    note(`${ofVersion.filter(({ differing }) => !differing).length} of its last ${plural(ofVersion.length, "window")} matched.`),
    shown.differing > 0 && table(["Tenant", "Meter", "#Owner: sum (count)", `#${shown.version}: sum (count)`],
      shown.largest.slice(0, MAX_DIFFERENCES).map((row) =>
        [row.tenant, described(row.meter, [row.detail]), counted(row.owner_count, row.owner_sum), counted(row.other_count, row.other_sum)])));
}

export function showTrail(entries) {
  show("trail", entries.length === 0 ? note("Nothing yet.") : table(["Log time", "By", "Action", "Detail", "#Epoch"],
    entries.slice(-SHOWN_TRAIL).toReversed().map(({ time, actor, action, detail, epoch }) =>
      [time.replace("T", " ").replace("Z", ""), actor, el("b", action.replaceAll("_", " ")), detail, epoch])));
}

export function showWindowSizes(status) {
  if (byId("size").length > 0) return;
  for (const sizeS of status.settings.windows_s) byId("size").add(new Option(duration(sizeS), sizeS));
}

export function chooseTenant(name) {
  chosen = name === null ? null : { name };
  show("usage");
}

export async function lookUp(status) {
  const asked = chosen;
  if (!asked) return;
  const sizeS = Number(byId("size").value);
  const to = new Date((Math.floor(Date.parse(status.log_time) / 1000 / sizeS) + 1) * sizeS * 1000);
  const from = new Date(to - LOOKUP_WINDOWS * sizeS * 1000);
  const query = new URLSearchParams({ window: `${sizeS}s`, from: from.toISOString(), to: to.toISOString() });
  try {
    const read = async (tenant) => {
      const [{ windows }, adjustments] = await Promise.all([
        get(`v1/usage?tenant=${encodeURIComponent(tenant)}&${query}`),
        adjustmentsOf(tenant, duration(sizeS)),
      ]);
      return { tenant, windows, adjustments };
    };
    // A name can end in a space, but one that was pasted seldom means to.
    let found = await read(asked.name);
    const trimmed = asked.name.trim();
    if (trimmed && trimmed !== asked.name && !found.windows.some(({ totals }) => totals?.length)) found = await read(trimmed);
    if (asked !== chosen) return;
    show("usage", note(`Tenant “${found.tenant}”`), table(["Window", "State", "Meter", "Owner", "#Count", "#Value"],
      found.windows.toReversed().flatMap((window) => usageRows(status, window))), adjustmentTable(status, found.adjustments));
  } catch (error) {
    if (asked === chosen) show("usage", el("p.bad", error.message));
  }
}

/** The feed runs oldest first, so the newest are at the end of the last page. */
async function adjustmentsOf(tenant, size) {
  const found = { newest: [], count: 0, complete: false };
  for (let page = 0, after = 0; page < ADJUSTMENT_PAGES && !found.complete; page++) {
    const { adjustments, next } = await get(`v1/adjustments?${new URLSearchParams({ tenant, after, limit: 10000 })}`);
    const ofSize = adjustments.filter(({ window }) => window === size);
    found.newest = [...found.newest, ...ofSize].slice(-SHOWN_ADJUSTMENTS);
    found.count += ofSize.length;
    found.complete = adjustments.length === 0;
    after = next;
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
      each.start.replace("T", " ").replace("Z", ""), each.reason, meterOf(each), versionLabel(status, each.version),
      signed(each.count), (each.aggregate ?? "sum") === "sum" ? signed(each.sum) : valueOf(each)])),
  ];
}

function usageRows(status, window) {
  const state = window.status === "pending" ? pill("muted", "pending") : pill("good", window.sealed ? "sealed" : "final");
  const head = [clock(window.start), state];
  if (!window.totals?.length) return [[...head, window.totals && el("span.muted", "no usage"), "", "", ""]];
  return window.totals.map((row, index) =>
    [...(index ? ["", ""] : head), meterOf(row), versionLabel(status, row.owner), grouped(row.count), valueOf(row)]);
}

function meterOf({ meter, aggregate, dimensions = {}, without_value: without }) {
  const pairs = Object.entries(dimensions).map(([name, value]) => `${name}=${value}`);
  return described(meter, [aggregate, ...pairs, without && `${grouped(without)} without a value`]);
}

function valueOf({ aggregate, value, sum }) {
  const result = aggregate ? value : sum;
  return result === undefined ? el("span.muted", "none") : grouped(result);
}

function described(meter, details) {
  const said = details.filter(Boolean).join(", ");
  return said ? [meter, el("small.muted", ` ${said}`)] : meter;
}
