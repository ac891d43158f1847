// Builds elements. A string always becomes a text node, so data can never become markup.

/** @import { Tone } from "./types.js" */
/** @typedef {Node | string} Content */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * Replaces the children of an element unless they are equal, so that a selection survives and a
 * screen reader does not repeat itself.
 * @param {string} id
 * @param {Content[]} children
 */
export function updateElement(id, ...children) {
  updateChildren(getElement(id), createElement("div", "", ...children));
}

/**
 * Keeps each child whose tag and attributes are unchanged, with its scroll position and focus.
 * @param {Node} parent
 * @param {Node} replacement
 */
function updateChildren(parent, replacement) {
  const nodes = [...replacement.childNodes];
  for (const surplus of [...parent.childNodes].slice(nodes.length)) surplus.remove();
  for (const [index, node] of nodes.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(node);
    else if (current.cloneNode().isEqualNode(node.cloneNode())) updateChildren(current, node);
    else current.replaceWith(node);
  }
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement("span", `badge ${tone}`, text);
}

/**
 * @param {Tone} tone
 * @param {string} title
 * @param {Content[]} children
 */
export function createNotice(tone, title, ...children) {
  return createElement("p", `notice ${tone}`, createElement("strong", "", title), " ", ...children);
}

/**
 * @param {Content[]} textColumns The headers of the first columns.
 * @param {string[]} numberColumns The headers of the others, which are aligned to the right.
 * @param {Content[][]} rows
 */
export function createTable(textColumns, numberColumns, rows) {
  const headers = [...textColumns, ...numberColumns];
  /** @type {(tag: "th" | "td", content: Content, index: number) => HTMLElement} */
  const createCell = (tag, content, index) => {
    const cell = createElement(tag, index < textColumns.length ? "" : "number", content);
    // A narrow viewport shows the header in each cell.
    const header = headers[index];
    if (typeof header === "string") cell.dataset.header = header;
    return cell;
  };
  /** @type {(tag: "th" | "td", cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, index) => createCell(tag, cell, index)));
  const head = createElement("thead", "", createRow("th", headers));
  const body = createElement("tbody", "", ...rows.map((row) => createRow("td", row)));
  return createElement("table", "", head, body);
}

/**
 * @param {string} className
 * @param {Record<string, Content>} fields
 */
export function createFieldList(className, fields) {
  const items = Object.entries(fields).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
  );
  return createElement("dl", className, ...items);
}
