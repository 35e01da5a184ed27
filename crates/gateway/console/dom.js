// DOM construction. Strings become text nodes, so no value from the cluster is parsed as HTML.

/** Creates an element from `tag.class1.class2`, its attributes and its children. */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = ["svg", "line", "path", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

export function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children.flat());
}

/** Each column is `[title, getCell, isNumeric]`. */
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createElement("tr", {}, columns.map((column) =>
      createElement(column[2] ? `${tag}.number` : tag, {}, getContent(column))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", ([title]) => title)),
    createElement("tbody", {}, rows.map((row) => createRow("td", ([, getCell]) => getCell(row)))));
}

/** Shows `message` above the page, or hides the notice if it is null. */
export function showError(message) {
  const notice = document.getElementById("error");
  notice.textContent = message ?? "";
  notice.hidden = message == null;
}

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

export function formatMilliseconds(milliseconds) {
  const [value, unit] = milliseconds < 1000 ? [milliseconds, "ms"] : [milliseconds / 1000, "s"];
  return `${value.toLocaleString("en-US", { maximumSignificantDigits: 3 })} ${unit}`;
}
