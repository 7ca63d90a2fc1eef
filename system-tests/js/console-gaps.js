// Looks a tenant up in a cluster that lacks some of its past: node console-gaps.js CHROMIUM URL trimmed|restored

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { browser, call, page, press, problems, sees, token, url } from "./browser.js";

const send = (value) => call("/v1/events",
  [{ specversion: "1.0", id: randomUUID(), source: "console", subject: "acme", type: "calls", time: new Date(), data: { value } }]);

async function checkTrimmedLog() {
  await press("#event-search", "List");
  await sees("#events", "value=4321");
  await sees("#events", "It cannot begin earlier");
}

async function checkRestored() {
  await press("#lookup", "Look up");
  await sees("#usage", "An incomplete window may lack usage");
  await sees("#usage", "4,321");
  await sees("#period-totals", "known to be incomplete");
  assert.doesNotMatch(await page.locator("#usage, #period-totals").allInnerTexts().then(String), /incomplete=true/);
}

let sending = true;
const traffic = (async () => {
  for (; sending; await sleep(2000)) await send(4321);
})();
try {
  await page.goto(`${url}/#token=${token}`);
  await sees("#summary", "Log time");
  await page.getByLabel("Tenant").fill("acme");
  await send(4321);
  await (process.argv[4] === "trimmed" ? checkTrimmedLog() : checkRestored());
  assert.deepEqual(problems, []);
} catch (error) {
  console.log(await page.locator("#usage, #period-totals, #events").allInnerTexts());
  throw error;
} finally {
  sending = false;
  await traffic;
  await browser.close();
}
