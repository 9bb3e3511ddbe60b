// Builds elements. A string always becomes a text node, so users' text is never parsed as HTML.

/** @typedef {Node | string | null | false} Child */
/** @typedef {"good" | "warning" | "critical" | "info" | "neutral"} Severity */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Child[]} children
 */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.filter((child) => child !== null && child !== false));
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties or just the class names
 * @param {Child[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  return setChildren(element, ...children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  return setChildren(element, ...children);
}

/** @type {(href: string, ...children: Child[]) => HTMLElement} */
export const createLink = (href, ...children) => createElement("a", { href }, ...children);

/** @type {(text: string, severity: Severity) => HTMLElement} */
export const createBadge = (text, severity) => createElement("span", `badge ${severity}`, text);

/** @type {(...children: Child[]) => HTMLElement} */
export const createNote = (...children) => createElement("div", "note", ...children);

const MAX_LISTED_NODE_COUNT = 8;

/**
 * @param {string[]} nodeNames the nodes that did not answer
 * @param {string} consequence
 */
export function createMissingNodesAlert(nodeNames, consequence) {
  const names = nodeNames.slice(0, MAX_LISTED_NODE_COUNT);
  const others = nodeNames.length > names.length ? ` and ${nodeNames.length - names.length} more` : "";
  return (
    names.length > 0 &&
    createElement("div", "alert warning", `No answer from ${names.join(", ")}${others}. ${consequence}`)
  );
}

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const createCard = (title, ...children) =>
  createElement("section", "card", createElement("h2", "", title), ...children);

/** @type {(fraction: number) => HTMLElement} */
export const createBar = (fraction) =>
  createElement(
    "span",
    "bar",
    createElement("progress", { value: fraction || 0 }),
    createElement("span", "", `${Math.round((fraction || 0) * 100)}%`),
  );
