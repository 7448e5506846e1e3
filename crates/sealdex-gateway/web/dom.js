// DOM and formatting helpers. Text from users and documents enters the DOM only as text nodes.

const MAX_LIST_ITEMS = 200;
/** A sign-out takes it out of the document, while replies may still arrive. */
const pageBody = document.body;

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (pageBody.querySelector(`#${id}`));
/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));
/** @param {string} id */
export const getDialog = (id) => /** @type {HTMLDialogElement} */ (getElement(id));

/** @param {string} id @param {string} text */
export function setText(id, text) {
  getElement(id).textContent = text;
}

/** Hides the results and the open document, if an expiry cannot reload the page yet. */
export function hideSignedInElements() {
  for (const id of ["document", "saved"]) getDialog(id).close();
  for (const element of document.querySelectorAll("[data-signed-in]"))
    element.setAttribute("hidden", "");
}

/** @param {number} number */
export const formatNumber = (number) => number.toLocaleString("en-US");
/** @param {number} count @param {string} noun */
export const formatCount = (count, noun) =>
  `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

/** Formats the day as the document states it, whatever the reader's time zone.
 * @param {string | null | undefined} date */
export const formatDate = (date) =>
  date
    ? new Date(date.slice(0, 10)).toLocaleDateString("en-US", {
        dateStyle: "medium",
        timeZone: "UTC",
      })
    : "";

/** `crypto.randomUUID` exists only in a secure context. */
export const generateId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** @param {number} milliseconds */
export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string)[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties).append(...children);
  return element;
}

/** @template T @param {T[]} values @param {(value: T) => HTMLElement} createItem */
export function createListItems(values, createItem) {
  const items = values.slice(0, MAX_LIST_ITEMS).map(createItem);
  const omittedCount = values.length - items.length;
  if (omittedCount) items.push(createElement("li", {}, `${formatNumber(omittedCount)} more`));
  return items;
}

/** @param {string[]} labels */
export const createChips = (labels) =>
  createListItems(labels, (label) => createElement("li", {}, label));

/** Splits at commas outside quotation marks: `client:"Acme, Inc.", year:2024`. It knows the
 * quotation marks of queries, and the commas of Chinese, Japanese and Arabic keyboards.
 * @param {string} inputId */
export function readLabels(inputId) {
  const items =
    getInput(inputId)
      .value.replace(/[“”„＂]/g, '"')
      .match(/(?:"[^"]*"?|[^,，、､،"])+/g) ?? [];
  return items.map((item) => item.trim()).filter((item) => removeQuotes(item));
}

/** @param {string} label */
export const removeQuotes = (label) => label.replaceAll('"', "").trim();

/** @param {string[]} spans Unmatched and matched text in turn. */
export function createMarkedText(spans) {
  const fragment = new DocumentFragment();
  for (const [index, span] of spans.entries())
    fragment.append(index % 2 ? createElement("mark", {}, span) : span);
  return fragment;
}

/** @param {string} id @param {() => unknown} action */
export function handleSubmit(id, action) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    action();
  };
}

/** Keeps the second click of a double click from activating a control that has replaced the
 * first one's, and that the user has not read. */
export function ignoreDisplacedClicks() {
  /** @type {Element | null} */
  let firstControl = null;
  /** @param {MouseEvent} event */
  const checkClick = (event) => {
    const control = /** @type {Element} */ (event.target).closest("button, a");
    if (event.detail === 1) firstControl = control;
    if (event.detail < 2 || !control || control === firstControl) return;
    event.preventDefault();
    event.stopPropagation();
  };
  pageBody.addEventListener("click", checkClick, { capture: true });
}

/** @param {unknown} error */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));

/** @type {Map<string, AbortController>} */
const controllers = new Map();

/** Runs `action` and shows its failure in `errorId`. Aborts the previous action of that ID.
 * @param {string} errorId @param {(signal: AbortSignal) => unknown} action */
export async function runAction(errorId, action) {
  controllers.get(errorId)?.abort();
  const controller = new AbortController();
  controllers.set(errorId, controller);
  setText(errorId, "");
  try {
    await action(controller.signal);
  } catch (error) {
    if (!controller.signal.aborted) setText(errorId, describeError(error));
  }
}
