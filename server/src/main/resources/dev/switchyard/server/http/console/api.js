// Calls the node that served the page. The token lives in this tab only.

const KEY = "switchyard-token";
const READ_TIMEOUT_MS = 8_000;
const COMMAND_TIMEOUT_MS = 60_000;

export const hasToken = () => sessionStorage.getItem(KEY) !== null;
export const setToken = (token) => sessionStorage.setItem(KEY, token.trim());
export const forgetToken = () => sessionStorage.removeItem(KEY);

/** A fragment is never sent to a server. It is taken out of the address so that it is not shared by accident. */
export function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  if (token) {
    setToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

export const getText = (path) => call(path, { signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
export const get = async (path, reviver) => JSON.parse(await getText(path), reviver);

/** With the revision, a command that the network holds up cannot land after a later one. */
export async function command(name, fields) {
  const { revision } = await get("v1/status?partial=true");
  const body = JSON.stringify({ command: name, ...fields });
  return JSON.parse(await call(`v1/commands?revision=${revision}`, { method: "POST", body, signal: AbortSignal.timeout(COMMAND_TIMEOUT_MS) }));
}

/** An error has the HTTP `status` if the node answered. */
async function call(path, options) {
  if (!/^[!-~]+$/.test(sessionStorage.getItem(KEY))) {
    throw Object.assign(new Error("A token has no spaces, curly quotes or accents."), { status: 401 });
  }
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(KEY)}`, "Content-Type": "application/json" };
  const response = await fetch(path, { ...options, headers });
  const body = await response.text();
  if (!response.ok) throw Object.assign(new Error(JSON.parse(body).detail), { status: response.status });
  return body;
}
