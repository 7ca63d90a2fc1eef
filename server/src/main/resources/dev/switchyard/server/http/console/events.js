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

/** Without a start, it takes ten minutes, or as much of them as the cluster can list. */
export function listEvents() {
  const tenant = byId("tenant").value;
  const id = byId("event-id").value;
  show("events", note("Searching…"));
  return showFound(async () => {
    const to = timeIn("events-to") || timeOf(Date.parse((await get("v1/status")).log_time) / 1000 + 1);
    const start = timeIn("events-from");
    const find = (name) => {
      const listFrom = (from) => withNextPage({ query: { tenant: name, from, to, ...(id && { id }) }, events: [] });
      return start ? listFrom(start) : asFarBackAsKept(name, to, listFrom);
    };
    // A name can end in a space, but one that was pasted seldom means to.
    const found = await find(tenant);
    return found.events.length > 0 || ["", tenant].includes(tenant.trim()) ? found : find(tenant.trim());
  });
}

const timeOf = (seconds) => new Date(seconds * 1000).toISOString();
const isGone = (error) => error.status === 410;

/** The log's retention does not tell where its events begin: fast clocks, the archive and a restore all move that. */
async function asFarBackAsKept(tenant, to, listFrom) {
  const toS = Math.ceil(Date.parse(to) / 1000);
  if (Number.isNaN(toS)) throw new Error(`“${to}” is not a time such as 2027-01-04T10:00:00Z`);
  let fromS = toS - USUAL_S;
  let leftOut;
  // The log may be trimmed again between the search and the list.
  for (;;) {
    try {
      return { ...(await listFrom(timeOf(fromS))), leftOut };
    } catch (error) {
      if (isGone(error)) fromS = await firstKeptS(tenant, fromS, toS);
      if (!isGone(error) || fromS === toS) throw error;
      leftOut = error.message;
    }
  }
}

/** By halving. It is `toS` if nothing before that can be listed. */
async function firstKeptS(tenant, goneS, toS) {
  let keptS = toS;
  while (keptS - goneS > 1) {
    const atS = Math.floor((goneS + keptS) / 2);
    try {
      await get(`v1/tenant-events?${new URLSearchParams({ tenant, from: timeOf(atS), to: timeOf(atS + 1), limit: 1 })}`);
      keptS = atS;
    } catch (error) {
      if (!isGone(error)) throw error;
      goneS = atS;
    }
  }
  return keptS;
}

/** The page writes times in UTC, with no zone. */
const timeIn = (id) => byId(id).value.trim().replace(/^(\S+) (\d\d:\d\d:\d\d)( UTC)?$/, "$1T$2Z");

async function withNextPage({ query, events: earlier, after, leftOut }) {
  const own = search;
  const events = [...earlier];
  const wanted = earlier.length + PAGE;
  do {
    const page = await get(`v1/tenant-events?${new URLSearchParams({ ...query, limit: wanted - events.length, ...(after && { after }) })}`, exactly);
    events.push(...page.events);
    after = page.next;
  } while (after && events.length < wanted && own === search);
  return { query, events, after, leftOut };
}

async function showFound(find) {
  const own = ++search;
  try {
    const found = await find();
    if (own !== search) return;
    const { query: { tenant, from, to }, events, after, leftOut } = found;
    show("events",
      note(`${plural(events.length, "event")} of “${tenant}” from ${from} to ${to}.${after ? " There may be more." : ""}`),
      leftOut && note(`It cannot begin earlier: ${leftOut}.`),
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
