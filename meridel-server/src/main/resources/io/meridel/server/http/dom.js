// @ts-check
// Values enter a page only as text nodes and attribute values, never as markup.

/** @typedef {Node | string} Content */

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className !== '') element.className = className;
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
export function createShape(tag, attributes, text = '') {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @type {(headings: string[], rows: Content[][]) => HTMLElement} */
export function createTable(headings, rows) {
  return createElement('table', '',
    createElement('tr', '', ...headings.map((heading) => createElement('th', '', heading))),
    ...rows.map((row) => createElement('tr', '', ...row.map((cell, column) => {
      const element = createElement('td', '', cell);
      element.dataset.heading = headings[column];
      return element;
    }))));
}

/**
 * Changes only the nodes that differ, so that a selection and the scroll position persist.
 * @type {(id: string, ...children: Content[]) => Element}
 */
export function updateContent(id, ...children) {
  const target = /** @type {Element} */ (document.getElementById(id));
  patchChildren(target, createElement('div', '', ...children));
  return target;
}

/** @type {(target: Node, source: Node) => void} */
function patchChildren(target, source) {
  const expectedNodes = [...source.childNodes];
  expectedNodes.forEach((expected, index) => {
    const current = target.childNodes[index];
    if (current === undefined) {
      target.appendChild(expected);
    } else if (current.nodeName !== expected.nodeName) {
      current.replaceWith(expected);
    } else if (current instanceof Element && expected instanceof Element) {
      patchAttributes(current, expected);
      patchChildren(current, expected);
    } else if (current.nodeValue !== expected.nodeValue) {
      current.nodeValue = expected.nodeValue;
    }
  });
  [...target.childNodes].slice(expectedNodes.length).forEach((node) => node.remove());
}

/** @type {(target: Element, source: Element) => void} */
function patchAttributes(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const {name, value} of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
}

/** @type {(path: string, timeoutMillis: number) => Promise<Response>} */
export async function fetchResource(path, timeoutMillis) {
  // fetch rejects a URL with credentials, which the page's own URL may have.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(timeoutMillis)});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response;
}
