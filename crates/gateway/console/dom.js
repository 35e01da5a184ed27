// DOM construction. Strings become text nodes, so no value from the cluster is parsed as HTML.

import { createText } from "./text.js";

/** Creates an element from `tag.class1.class2`, its attributes and its children. */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = ["svg", "line", "path", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false)
    .map((child) => (typeof child === "string" ? createText(child) : child)));
  return element;
}

/** Returns the URL fragment of a page. Omits null and empty `parameters`. */
export function createUrl(page, parameters) {
  return `#${page}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => (value ?? "") !== ""))}`;
}

export function createLink(page, parameters, text) {
  return createElement("a", { href: createUrl(page, parameters) }, text);
}

export function createNote(...children) {
  return createElement("p.muted", {}, children);
}

export function createCard(title, ...children) {
  return createElement("div.card", {}, createElement("h2", {}, title), children);
}

/** `tiles` maps each label to its value. */
export function createTiles(tiles) {
  return createElement("div.tiles", {}, Object.entries(tiles).map(([label, value]) =>
    createElement("div.card", {}, createElement("span.muted", {}, label), createElement("strong", {}, value))));
}

export function createProblem({ cause, action }) {
  return createElement("p.notice.failure", {}, createElement("strong", {}, cause), createElement("br"), action);
}

/** Each column is `[title, getCell, isNumeric]`. On a narrow screen each cell shows its title. */
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createElement("tr", {}, columns.map((column) =>
      createElement(column[2] ? `${tag}.number` : tag, { "data-title": column[0] }, createElement("span", {}, getContent(column)))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", ([title]) => title)),
    createElement("tbody", {}, rows.map((row) => createRow("td", ([, getCell]) => getCell(row)))));
}

/** Gives `parent` the children of `source`. Keeps each node whose tag, attributes and text are unchanged. */
function updateChildren(parent, source) {
  const [oldNodes, newNodes] = [[...parent.childNodes], [...source.childNodes]];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((node, index) => {
    if (index >= oldNodes.length) parent.append(node);
    else if (oldNodes[index].cloneNode().isEqualNode(node.cloneNode())) updateChildren(oldNodes[index], node);
    else oldNodes[index].replaceWith(node);
  });
}

/** Keeps the selection and the scroll positions. The focus follows its link or button, or else stays in the container. */
export function replaceContent(id, ...children) {
  const [container, focused] = [document.getElementById(id), document.activeElement];
  updateChildren(container, createElement("div", {}, children));
  if (focused.isConnected) return;
  container.tabIndex = -1;
  const isSuccessor = (element) => (element.id || element.href) === (focused.id || focused.href);
  ([...container.querySelectorAll("a, button")].find(isSuccessor) ?? container).focus({ preventScroll: true });
}

/** Shows `message` above the page, or hides the notice if it is null. */
export function showError(message) {
  replaceContent("error", message);
}
