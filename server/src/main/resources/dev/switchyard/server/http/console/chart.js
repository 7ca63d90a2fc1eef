// Draws with Chart.js. A chart rounds, so exact amounts stay in the tables.

import "./chart.umd.js";
import { byId } from "./dom.js";

const drawn = new Map();
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** Each of `series` is `{ label, data, color }`, with a number or null for each label. Bars are stacked. */
export function draw(id, type, labels, series) {
  const canvas = byId(id);
  const { color, borderColor } = getComputedStyle(canvas);
  const state = JSON.stringify([labels, series, color]);
  if (drawn.get(id) === state) return;
  drawn.set(id, state);
  const stacked = type === "bar";
  const chart = Chart.getChart(canvas) ?? new Chart(canvas, { type, options: { maintainAspectRatio: false } });
  chart.data = { labels, datasets: series.map(({ label, data, color }) => ({ label, data, backgroundColor: color, borderColor: color })) };
  chart.options = {
    animation: false,
    maintainAspectRatio: false,
    interaction: { mode: "index", intersect: false },
    elements: { point: { radius: 1 }, line: { borderWidth: 2 } },
    plugins: { legend: { align: "end", labels: { color, boxWidth: 10, boxHeight: 10 } } },
    scales: {
      x: { stacked, grid: { display: false }, ticks: { color, maxRotation: 0, maxTicksLimit: 4 } },
      y: { stacked, beginAtZero: true, grid: { color: borderColor }, ticks: { color, maxTicksLimit: 5, callback: compact.format } },
    },
  };
  chart.update();
  const newest = series.map(({ label, data }) => `${label}: ${data.findLast((value) => value !== null) ?? "none"}`);
  canvas.ariaLabel = newest.length ? `Newest values. ${newest.join(", ")}` : "No values yet";
}

export const themeColor = (name) => getComputedStyle(byId("palette").querySelector(`.${name}`)).color;

/** Gives a list these options, keeps its choice if it can, and returns that. */
export function offer(id, names) {
  const list = byId(id);
  if (JSON.stringify([...list.options].map(({ value }) => value)) !== JSON.stringify(names)) {
    list.replaceChildren(...names.map((name) => new Option(name, name, false, name === list.value)));
  }
  list.hidden = names.length === 0;
  return list.value;
}
