// A page in Chromium, and an operator's calls, for the scripts that are run as: node SCRIPT CHROMIUM URL ...

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, address] = process.argv.slice(2);
export const url = address;
export const token = process.env.SWITCHYARD_TOKEN;

// With these, Chromium calls nothing but the cluster.
const args = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
export const browser = await chromium.launch({ executablePath, args });
export const page = await browser.newPage();
export const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("console", (message) => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
page.on("request", (request) => request.url().startsWith(url) || problems.push(`fetched ${request.url()}`));

export const sees = (part, text) => page.locator(part).getByText(text).first().waitFor();
export const press = (part, name) => page.locator(part).getByRole("button", { name }).click();

/** Posts `body` if there is one. */
export async function call(path, body) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const reply = await fetch(url + path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) });
  const text = await reply.text();
  assert.equal(reply.status, 200, text);
  return JSON.parse(text);
}

export const command = async (body) => call(`/v1/commands?revision=${(await call("/v1/status")).revision}`, body);

/** Shows the page a reply that this cluster cannot be brought to, until `check` is done. */
export async function withReply(path, change, check) {
  await page.route(`**${path}*`, async (route) => {
    const reply = await (await route.fetch()).json();
    await route.fulfill({ json: change(reply) ?? reply });
  });
  try {
    await check();
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }
}

export const withStatus = (change, check) => withReply("/v1/status", change, check);
