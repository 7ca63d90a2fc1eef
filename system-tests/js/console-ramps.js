// Follows a new cluster through successive ramps, and then kills two of its three nodes:
// node console-ramps.js CHROMIUM URL PID PID

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browser, call, command, page, press, problems, sees, token, url, withReply, withStatus } from "./browser.js";

const otherNodes = process.argv.slice(4).map(Number);
const DAY_MS = 86_400_000;
const TENANTS = Array.from({ length: 9 }, (_, i) => `<img src=x> tenant ${i}`);

const send = (tenants, type, value, time = new Date()) => call("/v1/events", tenants.map((subject) =>
  ({ specversion: "1.0", id: randomUUID(), source: "console", subject, type, time, data: { value } })));
const startRamp = (version, more) => command({ command: "ramp_start", version, steps: [100], by: "buckets", ...more });
const textOf = (part) => page.locator(part).innerText();
const shoot = (name) => process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, fullPage: true });

async function lookUp(tenant) {
  await page.getByLabel("Tenant").fill(tenant);
  await press("#lookup", "Look up");
  await sees("#usage", `Tenant “${tenant}”`);
}

/** On a slow machine, the meter comes in an amendment. */
async function versionsOnceItHas(meter, time) {
  const path = `/v1/windows/2s/${new Date(time - (time % 2000)).toISOString()}`;
  await call(`${path}?wait=60s`);
  for (let tries = 0; ; tries++, await sleep(200)) {
    const { versions } = await call(`${path}/by-version`);
    if (tries === 150 || versions.some(({ sums }) => meter in sums)) return versions;
  }
}

async function avoidMidnight() {
  const leftMs = DAY_MS - (Date.now() % DAY_MS);
  if (leftMs < 90_000) await sleep(leftMs + 1000);
}

async function whileSending(action) {
  let sending = true;
  const traffic = (async () => {
    for (; sending; await sleep(300)) await send(TENANTS, "storage", 123456789.25);
  })();
  try {
    await action();
  } finally {
    sending = false;
    await traffic;
  }
}

after(() => browser.close());
await page.goto(`${url}/#token=${token}`);
await send(["quiet"], "calls", 4242);

test("the difference that ends a ramp is shown under each version's name", () => whileSending(async () => {
  await command({ command: "deploy", version: "v2", settings: { scale: "1000" } });
  await startRamp("v2", { expect_diff: ["storage"] });
  await sees("#ramp", "at 100%");
  const { ramp } = await call("/v1/status");
  const stepMs = Date.parse(ramp.steps[0].at);
  await sleep(Math.max(0, stepMs - Date.now()));
  const time = new Date(Math.max(stepMs, Date.now())); // A timer may fire a little early by the wall clock.
  await send(TENANTS, "storage", 1, time);
  await send(["culprit"], "egress", 7, time);
  const versions = await versionsOnceItHas("egress", time);
  assert.deepEqual(versions.map(({ version, sums }) => [version, Object.keys(sums)]), [["v2", ["egress", "storage"]]]);
  await sees("#ramp", "Rolled back");
  await sees("#ramp", "by half or more (tenant culprit, meter egress: 7000 against 7)");
  await sleep(3000);
  await sees("#differences", "culprit");
  await sees("#differences", "v2 against v1");
  const cells = await page.locator("#differences tr", { hasText: "culprit" }).locator("td").allInnerTexts();
  assert.deepEqual(cells, ["culprit", "egress", "7 (1)", "7,000 (1)"]);
}));

test("allowed differences in a later window do not hide it", () => withReply("/v1/comparisons", ({ comparisons }) => {
  const ending = comparisons.findLast(({ forbidden }) => forbidden > 0);
  comparisons.push({ ...ending, forbidden: 0, largest: ending.largest.filter(({ allowed }) => allowed) });
}, async () => {
  // The page asks again only when it has shown the last reply.
  for (let i = 0; i < 3; i++) await page.waitForResponse("**/v1/comparisons*");
  assert.match(await textOf("#differences"), /culprit/);
}));

test("every listed difference is shown", async () => {
  for (const tenant of TENANTS) await sees("#differences", tenant);
  assert.equal(await page.locator("main img").count(), 0, "a tenant's name became markup");
});

const charted = (id, values) => page.locator(`#${id}`).and(page.getByRole("img", { name: values })).waitFor();

test("charts show each version's totals, the rate and the acks", () => whileSending(async () => {
  await page.selectOption("#total-meter", "storage");
  await charted("total-chart", /v1: [1-9]\d{9}/);
  await charted("rate-chart", /v1: [1-9]/);
  await charted("ack-chart", /99% within: [1-9]/);
}));

test("a tenant's day and month are added up, and its windows are charted", async () => {
  await avoidMidnight();
  await send(["twice", "twice"], "calls", 2121);
  await lookUp("twice");
  await page.locator("#period-totals", { hasText: /Today.*4,242.*This month.*4,242/ }).waitFor({ timeout: 60_000 });
  await charted("usage-chart", /: 4242$/);
  await page.getByLabel("Tenant").fill("another");
  assert.ok(await page.locator("#periods").isHidden(), "one tenant's usage stands under another's name");
});

test("a month of too many windows for one call is shown in parts", async () => {
  const tooLong = ({ pathname, searchParams }) => pathname === "/v1/usage" && searchParams.get("period")?.length === 7;
  await page.route(tooLong, (route) => route.fulfill({ status: 400, json: { detail: "one call reads at most 50000" } }));
  await withStatus((status) => {
    status.settings.windows_s = [2];
    status.log_time = `${status.log_time.slice(0, 8)}${String(Math.max(3, status.log_time.slice(8, 10))).padStart(2, "0")}T23:59:58Z`;
  }, async () => {
    await sees("#summary", "23:59:58");
    await lookUp("twice");
    await page.locator("#period-totals", { hasText: /This month, from.*4,242/ }).waitFor();
  });
});

test("a period from a lost cluster's backup says what it may lack", () =>
  withReply("/v1/usage", (usage) => ({ ...usage, lacks_corrections_after: "2027-01-04T10:00:00Z" }), async () => {
    await lookUp("restored");
    await sees("#period-totals", "lacks any correction that a lost cluster made after its backup of 2027-01-04 10:00:00");
  }));

test("a tenant that has gone quiet does not look like a typo", async () => {
  await lookUp("queit");
  await sees("#usage", "has usage under this name");
  await lookUp("quiet");
  await sees("#usage", "Its last usage");
  await sees("#usage", "4,242");
  await shoot("wide");

  const reachesFarBack = ({ pathname, searchParams }) => pathname === "/v1/usage" && Date.now() - Date.parse(searchParams.get("from")) > 150_000;
  await page.route(reachesFarBack, (route) => route.fulfill({ status: 410, json: { detail: "past its retention" } }));
  await lookUp("nobody");
  await sees("#usage", "has usage under this name");
  await page.unrouteAll();
  await lookUp("quiet");
});

test("usage that may still change says so", async () => {
  await lookUp("twice");
  await sees("#period-totals", "not sealed");
});

test("events are listed with all their data, a page at a time, for times as the page writes them", async (t) => {
  t.after(() => lookUp("quiet"));
  const time = new Date();
  await call("/v1/events", Array.from({ length: 101 }, (_, i) =>
    ({ specversion: "1.0", id: `${i}`, source: "console", subject: "listed", type: "http", time, data: i ? { value: 5, usage: { bytes: 1200 } } : 34 })));
  await page.getByLabel("Tenant").fill("listed ");
  await page.getByLabel("From", { exact: true }).fill(time.toISOString().slice(0, 19).replace("T", " "));
  await page.getByLabel("To", { exact: true }).fill(new Date(time.getTime() + 1000).toISOString());
  await press("#event-search", "List");
  await sees("#events", "value=5, usage.bytes=1200");
  await press("#events", "List more");
  await sees("#events", "101 events");
  assert.equal(await page.locator("#events td:last-child", { hasText: /^34$/ }).count(), 1);
  await shoot("events");
});

test("a phone breaks no amount or time, and cuts no window's version", async (t) => {
  t.after(() => page.setViewportSize({ width: 1280, height: 720 }));
  await page.setViewportSize({ width: 390, height: 800 });
  const amended = (ledger) => {
    ledger.windows = Array.from({ length: 60 }, () => ({ ...ledger.windows[0], version: 16 }));
  };
  await withReply("/v1/ledger", amended, async () => {
    await sees(".strip", "16");
    await shoot("phone");
    const found = await page.evaluate(() => {
      const cut = [...document.querySelectorAll("html, .card, .card > div, .strip .window")]
        .filter((part) => part.scrollWidth > part.clientWidth).map((part) => part.textContent.slice(0, 40));
      const broken = [];
      const texts = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
      while (texts.nextNode()) {
        for (const { 0: digits, index } of texts.currentNode.data.matchAll(/\d[\d,.:-]*\d/g)) {
          const range = new Range();
          range.setStart(texts.currentNode, index);
          range.setEnd(texts.currentNode, index + digits.length);
          if (new Set([...range.getClientRects()].map(({ top }) => top)).size > 1) broken.push(digits);
        }
      }
      return { cut: [...new Set(cut)], broken };
    });
    assert.deepEqual(found, { cut: [], broken: [] });
  });
});

test("a phone shows all of an amount that is wider than it is", async (t) => {
  t.after(() => page.setViewportSize({ width: 1280, height: 720 }));
  await page.setViewportSize({ width: 390, height: 800 });
  await send(["vast"], "calls", `${"9".repeat(38)}.${"1".repeat(38)}`);
  await lookUp("vast");
  await sees("#usage", "99,999,999");
  assert.equal(await page.locator("#usage").evaluate((part) => part.scrollWidth - part.clientWidth), 0);
});

test("a new ramp shows no result of an earlier one, nor of empty windows", async () => {
  await command({ command: "deploy", version: "v3" });
  await startRamp("v3", { steps: [1, 100] });
  await page.waitForResponse(async (reply) => reply.url().includes("/v1/comparisons") && (await reply.text()).includes('"version":"v3"'));
  await sleep(1500);
  await sees("#differences", "v3 has not been compared");
  await whileSending(() => sees("#differences", "v3 against v1"));
  await sees("#differences", "Identical");
  await command({ command: "rollback" });
  await command({ command: "patch", version: "v2", like: "v1" }); // The guard has given it v1's code, which it may run only by choice.
  for (const version of ["v2", "v3"]) {
    await command({ command: "ramp_set", version, percent: 1, by: "buckets" });
    await sees("#differences", `${version} has not been compared with v1 in this ramp`);
    await command({ command: "rollback" });
  }
});

test("nor does one that began over a page of the trail ago", async (t) => {
  t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await command({ command: "ramp_set", version: "v3", percent: 1, by: "buckets" });
  const { entries } = await call("/v1/trail");
  const last = entries.at(-1);
  const later = Array.from({ length: 450 }, (_, i) => ({ ...last, revision: last.revision + 1 + i, action: "note", detail: `note ${i}.` }));
  await page.route("**/v1/trail*", (route) => {
    const query = new URL(route.request().url()).searchParams;
    const before = [...entries, ...later].filter(({ revision }) => revision < (query.get("before") ?? Infinity));
    return route.fulfill({ json: { entries: before.slice(-query.get("limit")) } });
  });
  await sees("#trail", "note 449.");
  for (let i = 0; i < 3; i++) await page.waitForResponse("**/v1/comparisons*");
  assert.match(await textOf("#differences"), /v3 has not been compared with v1 in this ramp/);
});

test("a double click on Pause pauses", async () => {
  await command({ command: "rollback" });
  await startRamp("v3", { steps: [2, 100] });
  await press("main", "Pause");
  // The second click comes after the page has changed, and where the first one was.
  await sees("#ramp", "Paused");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await sleep(1500);
  assert.equal((await call("/v1/status")).ramp.paused, true);
});

test("a wait for sealing has one alert", () => withStatus((status) => {
  status.sealing_waits = [{ version: "v3", reason: "the base catches up" }];
}, async () => {
  await sees("#alerts", "the base catches up");
  assert.equal(await page.locator("#alerts").getByText("the base catches up").count(), 1);
}));

test("each of 20 versions has its own colour", () => withStatus((status) => {
  status.versions = Array.from({ length: 20 }, (_, i) => ({ ...status.versions[0], name: `v${i + 1}` }));
}, async () => {
  await sees("#versions", "v20");
  const colours = await page.$$eval("#versions .swatch", (all) => all.map((each) => getComputedStyle(each).backgroundColor));
  assert.equal(new Set(colours).size, 20);
}));

test("the trail goes back to its first entry", async () => {
  const { entries } = await call("/v1/trail");
  assert.ok(entries.length > 8);
  await sees("#trail", entries[0].detail);
  await page.route("**/v1/trail*", (route) => {
    const long = [...Array.from({ length: 250 }, (_, i) => ({ ...entries[0], detail: `entry ${i}.` })), ...entries];
    return route.fulfill({ json: { entries: long.slice(-new URL(route.request().url()).searchParams.get("limit")) } });
  });
  await press("main", "Load older entries");
  await sees("#trail", "entry 0.");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("log time has its date, and so has a window of another day", async () => {
  assert.match(await textOf("#summary"), /\d{4}-\d\d-\d\d \d\d:/);
  await withReply("/v1/ledger", ({ windows }) => windows.forEach((each) => { each.start = "2020-01-02T03:04:00Z"; }),
    () => sees(".axis", "2020-01-02 03:04:00"));
});

test("with two of three nodes down, the page says that events are not accepted", async () => {
  assert.doesNotMatch(await textOf("#alerts"), /accepted/);
  process.kill(-otherNodes[0], "SIGKILL");
  await sees("#alerts", "is down");
  assert.doesNotMatch(await textOf("#alerts"), /accepted/);
  process.kill(-otherNodes[1], "SIGKILL");
  await sees("#alerts", "Events are not being accepted");
  await shoot("down");
  assert.deepEqual(problems, []);
});
