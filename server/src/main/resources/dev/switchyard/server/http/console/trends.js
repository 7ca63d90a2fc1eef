// Charts of what each version has counted, and of how long this node's senders wait.

import { get, getText } from "./api.js";
import { draw, offer, themeColor } from "./chart.js";
import { colorOf, dated } from "./dom.js";

const WINDOWS = 30;
const READS_AT_A_TIME = 3;
const ACK_POINTS = 60;
const ACK_EVERY_MS = 5000;

let totals = new Map();
const scrapes = [];

/** Each read takes a whole window, so it is made when that turns final and when it seals, and not for each amendment. */
export async function showTotals(status, ledger) {
  const windows = ledger.windows.filter(({ size, version }) => size === ledger.windows[0].size && version > 0).slice(-WINDOWS);
  const due = windows.filter(({ start, sealed }) => totals.get(start)?.sealed !== sealed);
  for (const { size, start, sealed } of due.slice(-READS_AT_A_TIME)) {
    const { versions } = await get(`v1/windows/${size}/${start}/by-version`).catch(unlessGone);
    totals.set(start, { sealed, versions });
  }
  totals = new Map(windows.map(({ start }) => [start, totals.get(start)]));

  const columns = windows.map(({ start }) => totals.get(start)?.versions ?? []);
  const labels = windows.map(({ start }) => dated(start, status.log_time));
  const versions = [...new Set(columns.flat().map(({ version }) => version))];
  const series = (valueOf) => versions.map((name) => ({
    label: name,
    color: colorOf(status, name),
    data: columns.map((column) => column.filter(({ version }) => version === name).map(valueOf)[0] ?? null),
  }));
  const meter = offer("total-meter", [...new Set(columns.flat().flatMap(({ sums }) => Object.keys(sums)))].sort());
  draw("rate-chart", "bar", labels, series(({ count }) => count / status.settings.windows_s[0]));
  draw("total-chart", "bar", labels, series(({ sums }) => (Object.hasOwn(sums, meter) ? Number(sums[meter]) : 0)));
}

function unlessGone(error) {
  if (error.status !== 410) throw error;
  return {};
}

export async function showAcks({ log_time: now }) {
  if (performance.now() - scrapes.at(-1)?.atMs < ACK_EVERY_MS) return;
  const lines = (await getText("metrics")).matchAll(/^switchyard_ack_seconds_bucket\{le="(.+)"\} (\S+)$/gm);
  scrapes.push({ atMs: performance.now(), now, buckets: [...lines].map(([, bound, count]) => [Number(bound), Number(count)]) });
  if (scrapes.length > ACK_POINTS) scrapes.shift();
  const spans = scrapes.slice(1).map(({ buckets }, i) => buckets.map(([bound, count], j) => [bound, count - scrapes[i].buckets[j][1]]));
  draw("ack-chart", "line", scrapes.slice(1).map((each) => dated(each.now, now)), [[50, "accent"], [99, "warn"]].map(([share, color]) =>
    ({ label: `${share}% within`, color: themeColor(color), data: spans.map((buckets) => boundMs(buckets, share / 100)) })));
}

/** The last bucket has no bound, so what is in it shows at the one before. */
function boundMs(buckets, share) {
  const [, all] = buckets.at(-1);
  return all > 0 ? 1000 * (buckets.slice(0, -1).find(([, count]) => count >= share * all) ?? buckets.at(-2))[0] : null;
}
