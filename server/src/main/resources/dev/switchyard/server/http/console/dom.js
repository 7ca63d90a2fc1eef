// Builds the page from nodes and never from markup, so that no tenant's or job's text can become HTML.

export const byId = (id) => document.getElementById(id);

/** `el("td.number", {title: "..."}, "text", child)`. The properties are optional, and empty children are left out. */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = document.createElement(tag);
  node.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    const { style, ...properties } = children.shift();
    Object.assign(node, properties);
    Object.assign(node.style, style);
  }
  node.append(...present(children));
  return node;
}

/** Leaves an unchanged part alone, so that its tooltips and selected text survive a refresh. */
export function show(id, ...children) {
  const target = byId(id);
  const next = target.cloneNode(false);
  next.append(...present(children));
  if (!next.isEqualNode(target)) target.replaceChildren(...next.childNodes);
}

const present = (children) => children.flat().filter((child) => child || child === 0).flatMap(withWholeTimes);

/** A line would break at a date's hyphens, also in the cluster's own messages. */
function withWholeTimes(child) {
  if (typeof child !== "string") return child;
  return child.split(/(\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d)/)
    .map((part, i) => (i % 2 ? Object.assign(document.createElement("time"), { textContent: part }) : part))
    .filter(Boolean);
}

/** A heading that starts with `#` makes a column of numbers. On a phone, each cell shows its own `abbr` instead. */
export function table(headings, rows) {
  const cell = (tag, content, column) =>
    el(headings[column].startsWith("#") ? `${tag}.number` : tag, { abbr: headings[column].replace("#", "") }, content);
  return el(
    "table",
    el("thead", el("tr", headings.map((heading, column) => cell("th", heading.replace("#", ""), column)))),
    el("tbody", rows.map((row) => el("tr", row.map((content, column) => cell("td", content, column))))),
  );
}

export const pill = (tone, text) => el(`span.pill.${tone}`, text);
export const note = (text) => el("p.muted", text);
const clock = (time) => time.slice(11, 19);
/** With its date, unless that is the day of `now`. */
export const dated = (time, now) => (time.slice(0, 10) === now.slice(0, 10) ? "" : `${time.slice(0, 10)} `) + clock(time);
export const moment = (time) => `${time.slice(0, 10)} ${clock(time)}`;
export const percent = (value) => `${Number(value.toFixed(2))}%`;
export const plural = (count, noun) => `${grouped(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Groups digits as text: a sum can have more of them than a JavaScript number holds. */
export const grouped = (number) => String(number).replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));

export function duration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "m"], [1, "s"]].find(([size]) => seconds % size === 0);
  return seconds / size + unit;
}

const FIRST_HUE = 260;
/** Steps of the golden angle never come back to a hue. Those that come near it differ in lightness. */
const HUE_STEP = 137.5;
const LIGHTNESSES = [0.68, 0.78, 0.6];

export function colorOf(status, version) {
  const index = Math.max(0, status.versions.findIndex(({ name }) => name === version));
  return `oklch(${LIGHTNESSES[index % LIGHTNESSES.length]} 0.15 ${FIRST_HUE + index * HUE_STEP})`;
}

export function versionLabel(status, version) {
  return el("span", el("i.swatch", { style: { background: colorOf(status, version) } }), version);
}
