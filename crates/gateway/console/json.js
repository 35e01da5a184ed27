// JSON that keeps the text of a number that a double would change, such as a 64-bit balance or `12.50`.
// Such a number is parsed into a string with a random prefix, which needs no `JSON.rawJSON`.

const NUMBER_PREFIX = `number-${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`;
const PREFIXED_NUMBER = new RegExp(`"${NUMBER_PREFIX}([^"]*)"`, "g");
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export function parseJson(text) {
  const isExact = (number) => number === String(Number(number));
  return JSON.parse(text.replace(STRING_OR_NUMBER, (token) => (token[0] === '"' || isExact(token) ? token : `"${NUMBER_PREFIX}${token}"`)));
}

export function isNumber(value) {
  return typeof value === "number" || (typeof value === "string" && value.startsWith(NUMBER_PREFIX));
}

export function formatJson(value, indentation) {
  return JSON.stringify(value, null, indentation).replace(PREFIXED_NUMBER, "$1");
}
