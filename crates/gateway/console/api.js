// Requests to the gateway. The token stays in sessionStorage and never enters a URL.

const TOKEN_KEY = "tailfold-token";

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) != null;
}

/** Stores `token`, or signs out if it is null. */
export function setToken(token) {
  if (token == null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
  dispatchEvent(new Event("tokenchange"));
}

function getSignificantDigits(number) {
  return number.replace(/e.*|[-.]/gi, "").replace(/^0+|0+$/g, "");
}

/** Keeps the digits of a number that a double cannot hold, such as a 64-bit balance. */
function preserveDigits(_key, value, context) {
  if (typeof value !== "number" || !JSON.rawJSON) return value;
  const isExact = getSignificantDigits(context.source) === getSignificantDigits(String(value));
  return isExact ? value : JSON.rawJSON(context.source);
}

/** Returns the parsed response, or throws an error with the API's message. */
export async function fetchJson(path, parameters = {}) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` };
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, { headers }).catch(() => {
    throw new Error("The gateway does not answer.");
  });
  const body = JSON.parse(await response.text(), preserveDigits);
  if (response.status === 401) setToken(null);
  if (!response.ok) throw new Error(body.error.message);
  return body;
}
