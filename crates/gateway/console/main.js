// Sign-in and routing. The URL fragment names the page and holds its parameters.

import { hasToken, setToken } from "./api.js";
import { showAuditPage } from "./audit.js";
import { startClusterPolling } from "./cluster.js";
import { showError } from "./dom.js";

function showCurrentPage() {
  const [name, query] = location.hash.slice(1).split("?");
  const page = !hasToken() ? "sign-in" : name === "audit" ? "audit" : "cluster";
  for (const id of ["sign-in", "cluster", "audit"]) document.getElementById(id).hidden = id !== page;
  for (const id of ["navigation", "sign-out"]) document.getElementById(id).hidden = !hasToken();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${page}` ? "page" : null;
  }
  showError(null);
  if (page === "cluster") startClusterPolling();
  if (page === "audit") showAuditPage(Object.fromEntries(new URLSearchParams(query)));
}

document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const field = document.getElementById("token");
  setToken(field.value.trim());
  field.value = "";
});
document.getElementById("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload();
});
addEventListener("hashchange", showCurrentPage);
addEventListener("tokenchange", showCurrentPage);
showCurrentPage();
