// What needs attention, and the state of versions and nodes.

import { dated, el, grouped, moment, percent, pill, plural, show, table, versionLabel } from "./dom.js";

const STATE_TONES = { active: "good", draining: "warn", standby: "muted", retired: "muted" };
const HEALTH_TONES = { current: "good", behind: "warn", waiting: "warn", down: "bad" };
const NORMAL_LAG_S = 2;

export function showSummary(status) {
  const fact = (name, value) => el("span", el("span.muted", `${name} `), el("b", value));
  if (status.epoch === 0) return show("summary", pill("bad", "This node has not reached the cluster"));
  show("summary",
    fact("Log time", `${moment(status.log_time)} UTC`),
    fact("Epoch", status.epoch),
    status.caught_up ? pill("good", "All replicas current") : pill("warn", "Not safe to restart a node"));
}

export const alertBox = (tone, title, ...lines) =>
  el(`div.alert.${tone}`, el("b", title), lines.map((line) => el("p", line)));

/** An event is accepted once most replicas of its log hold it. */
function ingestAlert({ groups, degraded }) {
  if (!groups) return degraded && alertBox("bad", "Events may not be accepted", "This node cannot reach the cluster's leader.");
  const logs = groups.filter(({ group }) => group.startsWith("partition-"));
  const stopped = logs.filter(({ replicas }) =>
    2 * replicas.filter(({ health }) => health !== "down" && health !== "waiting").length <= replicas.length);
  return stopped.length > 0 && alertBox("bad",
    stopped.length === logs.length ? "Events are not being accepted" : "Some tenants' events are not being accepted",
    `${degraded ? "As far as this node can see, most" : "Most"} replicas are down or waiting in ${stopped.length} of ${plural(logs.length, "log")}. `
      + "Senders must keep their events and send them again. Start the nodes that are down.");
}

export function alertsOf(status) {
  return [
    ingestAlert(status),
    status.degraded && alertBox("bad", "This view may be old", status.degraded),
    ...(status.nodes ?? []).filter((node) => !node.up).slice(0, 3).map(({ name, host, port }) =>
      alertBox("bad", `${name} is down`, `Nothing is heard from ${host}:${port}.`)),
    ...(status.warnings ?? []).map((warning) => alertBox("warn", "This needs an operator", warning)),
    ...(status.sealing_waits ?? []).map(({ version, reason }) => alertBox("warn", `${version}'s windows cannot seal`, reason)),
    status.ledger_full && alertBox("bad", "The ledger is full", status.ledger_full),
    ...(status.stuck ?? []).slice(0, 3).map(({ version, shadow, role, node, event, fix }) => alertBox(
      shadow ? "warn" : "bad",
      `${version}${shadow ? ` (${role})` : ""} is stuck${event.id ? ` in log ${event.partition}` : ""} on ${node}`,
      (event.id ? `Event ${event.id} from ${event.source}, tenant ${event.tenant}, meter ${event.meter}: ` : "") + event.error,
      el("code", fix))),
    ...(status.waiting ?? []).map(({ node, groups, waiting_for: peers, advice }) =>
      alertBox("warn", `${plural(groups.length, "replica")} on ${node} waiting for ${peers.join(", ")}`, advice)),
  ];
}

export function showVersions(status) {
  const lag = (version, shadow) => {
    const lane = status.lanes?.find((lane) => lane.version === version.name && lane.shadow === shadow);
    if (!lane) return el("span.muted", "–");
    const title = `slowest: log ${lane.slowest_partition}; busiest worker: ${percent(100 * lane.busy_share)}`;
    return el(lane.lag_s > NORMAL_LAG_S || lane.crashes ? "b.bad" : "span", { title },
      `${lane.lag_s} s`, lane.crashes > 0 && `, crashed ${lane.crashes}×`);
  };
  const retired = status.versions.filter((version) => version.state === "retired").slice(-2);
  const shown = status.versions.filter((version) => version.state !== "retired" || retired.includes(version));
  show("versions", table(["Version", "State", "Build", "#Share", "#Buckets", "#Lag", "#Shadow lag"], shown.map((version) => [
    el("b", versionLabel(status, version.name)),
    [pill(STATE_TONES[version.state], version.state),
      version.busy_until && el("small.muted", ` until ${dated(version.busy_until, status.log_time)}`)],
    version.build?.id,
    percent(version.percent),
    grouped(version.buckets ?? "–"),
    lag(version, false),
    lag(version, true),
  ])));
}

function statePill(node) {
  const warnings = [
    node.draining && "draining",
    node.disk_low && "disk low",
    node.memory_low && "memory low",
    node.slow && "slow",
  ];
  const warning = warnings.filter(Boolean).join(", ");
  return !node.up ? pill("bad", "down") : warning ? pill("warn", warning) : pill("good", "up");
}

export function showNodes(status) {
  const replicas = new Map(status.nodes.map((node) => [node.name, []]));
  for (const { group, leader, replicas: members } of status.groups) {
    for (const { node, health, loading } of members) {
      const role = node === leader ? "leader" : "follower";
      const title = `${group}: ${loading ? "loading" : health}, ${role}`;
      replicas.get(node)?.push(el(`i.${HEALTH_TONES[health]}.${role}`, { title }));
    }
  }
  show("nodes", table(["Node", "State", "Replicas (solid: leader)", "#Leads", "#Clock"], status.nodes.map((node) => [
    el("b", { title: `${node.host}:${node.port}` }, node.name),
    statePill(node),
    el("div.replicas", replicas.get(node.name)),
    node.leaders,
    node.clock_offset_ms === undefined
      ? "–"
      : el(Math.abs(node.clock_offset_ms) > 1000 ? "b.warn" : "span", `${grouped(node.clock_offset_ms)} ms`),
  ])));
}
