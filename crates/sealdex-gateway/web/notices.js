// Outcomes that arrive when the dialog of their document is closed. They stay until dismissed.

import { createElement, getElement } from "./dom.js";

/** Returns the new element.
 * @param {string | Node} text @param {string} className @param {() => void} [onDismiss] */
export function showNotice(text, className, onDismiss) {
  const onclick = onDismiss ?? (() => notice.remove());
  const button = createElement("button", { onclick }, "Dismiss");
  const message = createElement("span", { className: "grow" }, text);
  const notice = createElement("li", { className: `row ${className}` }, message, button);
  return getElement("notices").appendChild(notice);
}
