// Where the ramp stands, and what an operator can do about it.

import { command } from "./api.js";
import { byId, colorOf, dated, el, note, percent, pill, show } from "./dom.js";

const PHASES = {
  manual: ["accent", "Set by hand"],
  shadow: ["accent", "In shadow"],
  ramping: ["accent", "Ramping"],
  complete: ["good", "Complete"],
  stopped: ["bad", "Stopped in shadow"],
  rolled_back: ["warn", "Rolled back"],
};

const isPlanRunning = (ramp) => ["shadow", "ramping"].includes(ramp?.phase);
export const isAbandoned = (ramp) => ["stopped", "rolled_back"].includes(ramp.phase);

let candidate;
/** The state of the ramp that the last command's result speaks of; null until it has been read. */
let resultState;
const underWay = new Set();

export function showRamp(status) {
  const { ramp } = status;
  candidate = ramp?.candidate;
  const state = JSON.stringify([candidate, ramp?.phase, ramp?.paused, ramp?.percent]);
  resultState ??= state;
  if (state !== resultState) show("command-result");
  const active = status.versions
    .filter((version) => version.state === "active")
    .sort((a, b) => (b.name === ramp?.candidate) - (a.name === ramp?.candidate));
  const split = el("div.split", active.map(({ name, percent: share }) =>
    el("div", { style: { flex: share, background: colorOf(status, name) } }, `${name}: ${percent(share)}`)));
  if (ramp) {
    show("ramp", headline(ramp), split,
      ramp.reason && el("p.bad", ramp.reason),
      ramp.waiting && note(`Waiting: ${ramp.waiting}`),
      ramp.steps.length > 0 && steps(ramp, status.log_time));
  } else if (status.epoch === 0) {
    show("ramp", note("Unknown, until this node reaches the others."));
  } else if (!status.nodes) {
    show("ramp", split, note("This token sees only each version's share, not the ramp."));
  } else {
    show("ramp", el("div.headline", `${active.map(({ name }) => name).join(", ")} has all traffic`), split,
      note("No ramp yet. Deploy a version, then run: switchyard ramp start VERSION"));
  }
  showButtons(status);
}

function headline(ramp) {
  return el("div.headline",
    `${ramp.base} → ${ramp.candidate}`,
    el("span.muted", `at ${percent(ramp.percent)}`),
    ramp.paused && isPlanRunning(ramp) ? pill("warn", "Paused") : pill(...PHASES[ramp.phase]));
}

function steps(ramp, now) {
  const reached = ramp.steps.filter((step) => step.done).length;
  const when = (step) => {
    if (step.done) return step.at ? `from ${dated(step.at, now)}` : "done";
    return step.at && !isAbandoned(ramp) ? `due ${dated(step.at, now)}` : "not reached";
  };
  const stops = [ramp.phase === "manual" ? [percent(ramp.percent), "now"] : ["Shadow", "compares totals"],
    ...ramp.steps.map((step) => [percent(step.percent), when(step)])];
  return el(isAbandoned(ramp) ? "ol.steps.abandoned" : "ol.steps", stops.map(([name, detail], index) =>
    el(index < reached ? "li.done" : index === reached ? "li.now" : "li", el("b", name), el("small.muted", detail))));
}

function showButtons({ ramp, tokens, versions }) {
  const operator = tokens !== undefined; // Only an operator's status lists the tokens.
  // Each keeps its place. If one took the other's, the second half of a double click would undo the first.
  for (const [name, applies] of [["pause", !ramp?.paused], ["resume", ramp?.paused]]) {
    byId(name).hidden = !(operator && isPlanRunning(ramp));
    byId(name).disabled = !applies || underWay.has(name);
  }
  byId("rollback").disabled = underWay.has("rollback");
  const baseIsRetired = versions.some(({ name, state }) => name === ramp?.base && state === "retired");
  byId("rollback").hidden = !(operator && ramp && !isAbandoned(ramp) && !baseIsRetired);
  if (ramp && !byId("confirm").open) {
    show("confirm-text", `From the next window boundary, every bucket goes back to ${ramp.base}. `
      + `Windows that have already opened stay with their owners, ${ramp.candidate} included.`);
  }
}

export function listenToButtons(refresh) {
  const run = async (name, fields) => {
    underWay.add(name);
    byId(name).disabled = true;
    try {
      show("command-result", el("span.good", (await command(name, fields)).message));
    } catch (error) {
      const known = error.status < 500;
      show("command-result", el("span.bad", known ? error.message : "The outcome is unknown. It is safe to try again."));
    }
    resultState = null;
    underWay.delete(name);
    refresh();
  };
  byId("pause").onclick = () => run("pause");
  byId("resume").onclick = () => run("resume");
  let confirmed;
  byId("rollback").onclick = () => {
    confirmed = candidate;
    byId("confirm").showModal();
  };
  byId("confirm-no").onclick = () => byId("confirm").close();
  byId("confirm-yes").onclick = () => {
    byId("confirm").close();
    run("rollback", { candidate: confirmed });
  };
}
