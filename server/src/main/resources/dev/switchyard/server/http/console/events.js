// The events behind one tenant's numbers.

import { get } from "./api.js";
import { byId, el, moment, note, plural, show, table } from "./dom.js";

const PAGE = 100;
const USUAL_S = 600;

let search = 0;

export function forgetEvents() {
  search++;
  show("events");
}

/** Without times, it takes the last ten minutes, or as much as the log keeps. */
export function listEvents() {
  const tenant = byId("tenant").value;
  const id = byId("event-id").value;
  show("events", note("Searching…"));
  return showFound(async () => {
    const { log_time: logTime, retention } = await get("v1/status");
    const now = Date.parse(logTime);
    const from = timeIn("events-from") || new Date(now - 1000 * Math.min(USUAL_S, retention?.log_s ?? USUAL_S)).toISOString();
    const to = timeIn("events-to") || new Date(now + 1000).toISOString();
    const find = (name) => withNextPage({ query: { tenant: name, from, to, ...(id && { id }) }, events: [] });
    // A name can end in a space, but one that was pasted seldom means to.
    const found = await find(tenant);
    return found.events.length > 0 || ["", tenant].includes(tenant.trim()) ? found : find(tenant.trim());
  });
}

/** The page writes times in UTC, with no zone. */
const timeIn = (id) => byId(id).value.trim().replace(/^(\S+) (\d\d:\d\d:\d\d)( UTC)?$/, "$1T$2Z");

async function withNextPage({ query, events: earlier, after }) {
  const own = search;
  const events = [...earlier];
  const wanted = earlier.length + PAGE;
  do {
    const page = await get(`v1/tenant-events?${new URLSearchParams({ ...query, limit: wanted - events.length, ...(after && { after }) })}`, exactly);
    events.push(...page.events);
    after = page.next;
  } while (after && events.length < wanted && own === search);
  return { query, events, after };
}

async function showFound(find) {
  const own = ++search;
  try {
    const found = await find();
    if (own !== search) return;
    const { query: { tenant, from, to }, events, after } = found;
    show("events",
      note(`${plural(events.length, "event")} of “${tenant}” from ${from} to ${to}.${after ? " There may be more." : ""}`),
      events.length > 0 && table(["Time", "Type", "Source", "Id", "Status", "Logged", "Data"], events.map(({ event, status, logged_at }) =>
        [moment(event.time), event.type, event.source, event.id, status, moment(logged_at), fields(event.data ?? event.data_base64 ?? {}).join(", ")])),
      after && el("button", { onclick: () => showFound(() => withNextPage(found)) }, "List more"));
  } catch (error) {
    if (own === search) show("events", el("p.bad", error.message));
  }
}

/** All of them, since only the job knows which it bills. */
function fields(data, path = []) {
  if (data !== null && typeof data === "object") return Object.entries(data).flatMap(([name, value]) => fields(value, [...path, name]));
  return [path.length ? `${path.join(".")}=${data}` : String(data)];
}

/** An amount can have more digits than a JavaScript number holds. */
const exactly = (key, value, context) => (typeof value === "number" ? context?.source ?? String(value) : value);
