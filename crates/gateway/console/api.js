// Requests to the gateway. The token stays in sessionStorage and never enters a URL.

import { parseJson } from "./json.js";

const TOKEN_KEY = "tailfold-token";

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** Stores `token`, or signs out if it is null. The sign-in page shows `message`. */
export function setToken(token, message = null) {
  if (token == null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
  dispatchEvent(new CustomEvent("tokenchange", { detail: message }));
}

/** Returns the API path of an application, or of its workload `key`. */
export function createPath(app, key) {
  return `/v1/apps/${encodeURIComponent(app)}${key == null ? "" : `/workloads/${encodeURIComponent(key)}`}`;
}

/** Returns an error that has the fields of the API's `error` object. */
function createError(fields) {
  return Object.assign(new Error(), fields);
}

/** Omits null and empty `parameters`. Throws unless the request succeeds. */
export async function fetchResponse(signal, path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => (value ?? "") !== ""));
  const headers = { Authorization: `Bearer ${encodeURIComponent(getToken())}` };
  const response = await fetch(`${path}?${query}`, { headers, signal }).catch(() => {
    throw new Error("The gateway does not answer.");
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  if (response.status === 401) setToken(null, "The token is wrong, expired or revoked.");
  throw createError(body.error ?? { message: `The request failed with HTTP status ${response.status}.` });
}

export async function fetchJson(...request) {
  return parseJson(await (await fetchResponse(...request)).text());
}

/** Yields the lines of a JSON Lines response as they arrive, and throws the error that ends one. */
export async function* streamLines(...request) {
  const reader = (await fetchResponse(...request)).body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let chunk, remainder = ""; !(chunk = await reader.read()).done; ) {
      const lines = chunk.value.split("\n");
      lines[0] = remainder + lines[0];
      remainder = lines.pop();
      for (const line of lines.map(parseJson)) {
        if (line.error && line.key == null) throw createError(line.error);
        yield line;
      }
    }
  } finally {
    await reader.cancel();
  }
}

export async function collectLines(lines, limit = Infinity) {
  const collected = [];
  for await (const line of lines) if (collected.push(line) === limit) break;
  return collected;
}

/** Returns `read(from)`, or reads from the start of the audit horizon if `from` precedes it. */
export function readWithinHorizon(from, read) {
  return read(from).catch((error) => (error.first_offset > from ? readWithinHorizon(error.first_offset, read) : Promise.reject(error)));
}

/** Returns the state at `point`, a `time` or an `offset`. If the guest's `query` fails, returns only its position and `queryError`. */
export async function fetchState(signal, path, { time, offset, timezone }) {
  try {
    return await fetchJson(signal, `${path}/state`, time ? { time, timezone } : { offset });
  } catch (error) {
    if (error.code !== "query_failed") throw error;
    const period = await fetchJson(signal, `${path}/explain`, { from: time || offset, to: time || offset, timezone });
    const { to_time, to_offset, from_timer_count, unfired_timer_count } = period;
    return { time: to_time, offset: to_offset, fired_timer_count: from_timer_count, unfired_timer_count, queryError: error.message };
  }
}

/** Yields the responses that together explain the period between the states `from` and `to`. Each is an offset or a time in UTC. */
export async function* streamExplanations(signal, path, { from, to }) {
  for (;;) {
    const explanation = await fetchJson(signal, `${path}/explain`, { from, to, limit: 1000 });
    yield explanation;
    if (explanation.next_offset === explanation.to_offset) return;
    from = explanation.next_offset;
  }
}
