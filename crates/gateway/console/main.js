// Sign-in and routing. The URL fragment names the page and holds its parameters.

import { getToken, setToken } from "./api.js";
import { showAuditPage } from "./audit.js";
import { fetchStatus, showClusterPage } from "./cluster.js";
import { showError } from "./dom.js";
import { LOCAL_TIMEZONE, localizeTimes } from "./format.js";
import { showLoadPage } from "./load.js";
import { showWorkloadPage } from "./workload.js";

const tokenField = document.getElementById("token");
const PAGES = { "sign-in": () => tokenField.focus(), cluster: showClusterPage, load: showLoadPage, audit: showAuditPage, workload: showWorkloadPage };
const PAGE_TITLES = { "sign-in": "Sign in", cluster: "Cluster", load: "Load", audit: "Audit", workload: "Workload" };
/** Cancels the requests of the current page, so that a late response cannot change the next one. */
let navigation = new AbortController();

async function showCurrentPage(message = null) {
  navigation.abort();
  const { signal } = (navigation = new AbortController());
  const [, name, query] = location.hash.match(/^#?([^?]*)\??(.*)/);
  const page = getToken() == null ? "sign-in" : ["audit", "load", "workload"].includes(name) ? name : "cluster";
  for (const id in PAGES) document.getElementById(id).hidden = id !== page;
  for (const id of ["navigation", "sign-out"]) document.getElementById(id).hidden = page === "sign-in";
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${page}` ? "page" : null;
  const view = Object.fromEntries([...new URLSearchParams(query)].filter(([, value]) => value !== ""));
  view.timezone ??= LOCAL_TIMEZONE;
  const subject = [view.app, view.key].filter(Boolean).join(" / ");
  document.title = [page !== "sign-in" && subject, PAGE_TITLES[page], "Tailfold"].filter(Boolean).join(" · ");
  showError(message);
  document.getElementById("audit").ariaBusy = true;
  try {
    await PAGES[page](signal, view);
  } catch (error) {
    if (!signal.aborted) showError(localizeTimes(error.message, view.timezone));
  }
  if (!signal.aborted) document.getElementById("audit").ariaBusy = false;
}

/** Hides the cluster and load pages from a token with a scope. The current page reports any failure. */
function checkScope() {
  for (const id of ["cluster-link", "load-link"]) document.getElementById(id).hidden = false;
  if (getToken() != null) fetchStatus().catch(() => {});
}

document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenField.value.trim());
  tokenField.value = "";
});
document.getElementById("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload();
});
addEventListener("click", ({ target }) => target.dataset.url && (location.hash = target.dataset.url));
addEventListener("hashchange", () => showCurrentPage());
addEventListener("tokenchange", (event) => showCurrentPage(event.detail));
addEventListener("tokenchange", checkScope);
showCurrentPage();
checkScope();
