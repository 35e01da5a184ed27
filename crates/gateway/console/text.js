// Turns users' text into nodes that show it in its stored order, and that lay out quickly at any length.

const RIGHT_TO_LEFT = String.raw`[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
const [LETTER, DIGIT] = ["!", "="].map((assertion) => String.raw`(?:(?${assertion}[\p{N}\u066b\u066c])${RIGHT_TO_LEFT})`);
/** Consecutive words of a right-to-left script, or one number in its digits. */
const RIGHT_TO_LEFT_RUN = new RegExp(String.raw`(${LETTER}(?:[ \u200c\u200d\p{M}]*${LETTER})*\p{M}*|${DIGIT}+)`, "u");
/** Ends at a line break if it has one. A browser's time to wrap a paragraph grows faster than its length. */
const CHUNK = /[^]{1,4000}\n|[^]{1,4000}/gu;

export function hasRightToLeftText(text) {
  return RIGHT_TO_LEFT_RUN.test(text) || /\p{Bidi_Control}/u.test(text);
}

function createNode(tag, children, className) {
  const node = Object.assign(document.createElement(tag), className && { className });
  node.append(...children);
  return node;
}

/** Isolates each right-to-left run, so that the punctuation and the numbers around it keep their positions, and shows each
 * control character that would reorder text as its escape sequence. */
function isolateRuns(text) {
  const visible = text.replace(/\p{Bidi_Control}/gu, (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`);
  return visible.split(RIGHT_TO_LEFT_RUN).map((part, index) => (index % 2 ? createNode("bdi", [part]) : part));
}

/** Returns one node, or `text` if it needs none. */
export function createText(text) {
  if (text.length > 4000) return createNode("span", text.match(CHUNK).map((chunk) => createNode("span", isolateRuns(chunk), "chunk")));
  return hasRightToLeftText(text) ? createNode("span", isolateRuns(text)) : text;
}
