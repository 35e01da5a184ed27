// Refreshes a live page, and marks its data as stale while refreshes fail or get no answer.

import { replaceContent, showError } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
/** Longer than a status request takes while shards are down. */
const STALE_AGE_MS = 4000;
const REQUEST_TIMEOUT_MS = 15_000;

/** Calls `refresh` until `signal` aborts. */
export async function pollPage(section, signal, refresh) {
  let [refreshedAt, hasData, hasFailed] = [Date.now(), false, false];
  const showAge = () => {
    const ageMs = Date.now() - refreshedAt;
    const isStale = !signal.aborted && (ageMs >= STALE_AGE_MS || (hasData && hasFailed));
    const age = `${Math.round(ageMs / 1000)} s`;
    replaceContent("data-age", isStale && (hasData ? `This data is ${age} old. The gateway has not updated it since.` : `No data from the gateway for ${age}.`));
    section.className = !hasData ? "empty" : isStale ? "stale" : "";
  };
  const timer = setInterval(showAge, POLL_INTERVAL_MS / 2);
  signal.addEventListener("abort", () => {
    clearInterval(timer);
    showAge();
  });
  showAge();
  while (!signal.aborted) {
    const delay = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    const request = new AbortController();
    signal.addEventListener("abort", () => request.abort(), { signal: request.signal });
    setTimeout(() => request.abort(), REQUEST_TIMEOUT_MS);
    const message = await refresh(request.signal).then(() => null, (error) => error.message);
    if (signal.aborted) return;
    hasFailed = message != null;
    if (!hasFailed) [refreshedAt, hasData] = [Date.now(), true];
    showError(message);
    showAge();
    await delay;
  }
}
