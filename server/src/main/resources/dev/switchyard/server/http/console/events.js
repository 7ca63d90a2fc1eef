// The events behind one tenant's numbers.

import { get } from "./api.js";
import { byId, el, grouped, moment, note, plural, show, table } from "./dom.js";

const SHOWN = 100;

let search = 0;

export function forgetEvents() {
  search++;
  show("events");
}

/** Without times, it takes the last ten minutes. */
export async function listEvents() {
  const own = ++search;
  const tenant = byId("tenant").value;
  const id = byId("event-id").value;
  show("events", note("Searching…"));
  try {
    const now = Date.parse((await get("v1/status")).log_time);
    const from = byId("events-from").value.trim() || new Date(now - 600_000).toISOString();
    const to = byId("events-to").value.trim() || new Date(now + 1000).toISOString();
    const found = [];
    let after;
    do {
      const query = new URLSearchParams({ tenant, from, to, limit: SHOWN - found.length, ...(id && { id }), ...(after && { after }) });
      const page = await get(`v1/tenant-events?${query}`, exactly);
      found.push(...page.events);
      after = page.next;
    } while (after && found.length < SHOWN && own === search);
    if (own !== search) return;
    show("events",
      note(`${plural(found.length, "event")} of “${tenant}” from ${from} to ${to}.${after ? " There may be more. For all, run: switchyard events" : ""}`),
      found.length > 0 && table(["Time", "Type", "Source", "Id", "Status", "Logged", "#Value"], found.map(({ event, status, logged_at }) =>
        [moment(event.time), event.type, event.source, event.id, status, moment(logged_at), event.data?.value && grouped(event.data.value)])));
  } catch (error) {
    if (own === search) show("events", el("p.bad", error.message));
  }
}

/** An amount can have more digits than a JavaScript number holds. */
const exactly = (key, value, context) => (typeof value === "number" ? context?.source ?? String(value) : value);
