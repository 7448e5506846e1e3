// The hits that the user has selected, on any page of one search, and what labels or exports them.
// An action applies only to the version that the list showed when the hit was selected, and only
// while that is a result of the search. Otherwise it names the document, and the user decides.

import { buildAddress, readView } from "./address.js";
import {
  buildDocumentPath,
  hasStatus,
  requestJson,
  retryUpdate,
  saveResponse,
  sendRequest,
} from "./api.js";
import {
  createElement,
  describeError,
  formatCount,
  formatNumber,
  getElement,
  getInput,
  handleSubmit,
  readLabels,
  setText,
} from "./dom.js";
import { buildSelection } from "./facets.js";
import { showNotice } from "./notices.js";
import { listIds, markChangedHits } from "./versions.js";

/**
 * @typedef {import("./versions.js").ListedHit} ListedHit
 * @typedef {import("./versions.js").SelectedHit} SelectedHit
 * @typedef {import("./versions.js").Search} Search
 */

export const RESULTS_CHANGED_EVENT = "sealdex-results-changed";
const SLOW_ACTION_MS = 2000;
/** A label is not sent again after this, so that an outage is reported within seconds. */
const LABEL_RETRY_TIMEOUT_MS = 8000;
/** The document is gone, hidden or in another version. */
const CHANGED_STATUSES = [404, 412];
/** These concern one document. After any other error, the next documents would fail too. */
const REFUSED_STATUSES = [400, 403, 409, 413];

/** Has a hit under its own ID and under that of each copy. @type {Map<string, SelectedHit>} */
const selectedHits = new Map();
/** The hit of each checkbox. @type {WeakMap<Element, ListedHit>} */
const listedHits = new WeakMap();
/** The search that `selectedHits` are from, without its page and order. */
let selectedSearch = "";
let canSelect = false;
/** The notice that names the changed hits. @type {HTMLElement | undefined} */
let changeNotice;

const listCheckboxes = () => [...getElement("results").querySelectorAll("input")];
/** @param {HTMLInputElement} checkbox */
const getListedHit = (checkbox) => /** @type {ListedHit} */ (listedHits.get(checkbox));
const listSelectedHits = () => [...new Set(selectedHits.values())];
/** Returns the selected hits that share a document with `hit`. @param {ListedHit} hit */
const listOverlappingHits = (hit) => [
  ...new Set(listIds(hit).flatMap((id) => selectedHits.get(id) ?? [])),
];
/** @param {SelectedHit} hit */
const isChanged = (hit) => hit.changedIds.length > 0;
/** @param {unknown} error @param {number[]} statuses */
const hasAnyStatus = (error, statuses) => statuses.some((status) => hasStatus(error, status));

/** Clears the selection, and offers the actions that `permissions` allow. @param {string[]} permissions */
export function setSelectionPermissions(permissions) {
  getElement("label-controls").hidden = !permissions.includes("write");
  getElement("export-selection").hidden = !permissions.includes("export");
  canSelect = permissions.includes("write") || permissions.includes("export");
  selectedHits.clear();
}

/** Returns the checkbox of `hit`, if the caller can act on a selection.
 * @param {ListedHit} hit @param {string} title */
export function createCheckboxes(hit, title) {
  const checkbox = createElement("input", { type: "checkbox", value: hit.id });
  checkbox.ariaLabel = `Select ${title}`;
  listedHits.set(checkbox, hit);
  checkbox.onchange = () => selectHits([hit], checkbox.checked);
  return canSelect ? [checkbox] : [];
}

/** @param {SelectedHit[]} hits */
function deselectHits(hits) {
  for (const hit of hits)
    for (const id of listIds(hit)) if (selectedHits.get(id) === hit) selectedHits.delete(id);
}

/** @param {ListedHit[]} hits @param {boolean} isSelected */
function selectHits(hits, isSelected) {
  deselectHits(hits.flatMap(listOverlappingHits).filter((hit) => !isSelected || isChanged(hit)));
  const addedHits = isSelected ? hits.filter(({ id }) => !selectedHits.has(id)) : [];
  for (const hit of addedHits.map((listed) => ({ ...listed, changedIds: [] })))
    for (const id of listIds(hit)) selectedHits.set(id, hit);
  renderSelection();
}

/** Checks `checkbox` only if exactly its hit is selected. @param {HTMLInputElement} checkbox */
function renderCheckbox(checkbox) {
  const listed = getListedHit(checkbox);
  /** @param {ListedHit} hit */
  const formatHit = ({ id, etag, copyIds }) => JSON.stringify([id, etag, copyIds]);
  const hits = listOverlappingHits(listed);
  for (const hit of hits)
    if (!isChanged(hit) && formatHit(hit) !== formatHit(listed)) hit.changedIds = [hit.id];
  const hasChanged = hits.some(isChanged);
  checkbox.checked = hits.length > 0 && !hasChanged;
  const row = checkbox.closest("li");
  row?.querySelector(".changed")?.remove();
  if (hasChanged)
    row?.append(
      createElement("p", { className: "changed warning" }, "Changed since you selected it"),
    );
}

/** Shows the selection for the listed hits. Another search clears it. */
export function renderSelection() {
  const search = buildAddress({ sort: "", cursors: [], documentId: "" });
  if (search !== selectedSearch) selectedHits.clear();
  selectedSearch = search;
  const checkboxes = listCheckboxes();
  checkboxes.forEach(renderCheckbox);
  const checkedCount = checkboxes.filter(({ checked }) => checked).length;
  getInput("select-page").checked = checkedCount === checkboxes.length;
  getInput("select-page").indeterminate = checkedCount > 0 && checkedCount < checkboxes.length;
  getElement("selection").hidden = !checkboxes.length;
  getElement("selection-actions").hidden = !selectedHits.size;
  const summary = `${formatNumber(selectedHits.size)} selected${readView().deduplicates ? ", with copies" : ""}`;
  setText("selection-count", selectedHits.size ? summary : "Select this page");
  if (!listSelectedHits().some(isChanged)) changeNotice?.remove();
}

/** Names the changed documents of `hits`, which stay selected until the user decides.
 * @param {SelectedHit[]} hits @param {string} outcome */
function reportChangedHits(hits, outcome) {
  const changedHits = hits.filter(isChanged);
  const names = changedHits.flatMap(({ id, changedIds }) =>
    changedIds.map((other) => (other === id ? id : `${other} (a copy of ${id})`)),
  );
  const subject = names.length === 1 ? "this document" : "each of these documents";
  const text = `${outcome} Since you selected it, ${subject} has changed or no longer matches: ${names.join(", ")}. Check it and select it again, or deselect it.`;
  const notice = showNotice(text, "error");
  const onclick = () => {
    deselectHits(changedHits);
    notice.remove();
    renderSelection();
  };
  const button = createElement("button", { onclick }, "Deselect");
  notice.lastChild?.before(button);
  // If another search has cleared the selection meanwhile, only the user dismisses the notice.
  if (changedHits.some((hit) => selectedHits.get(hit.id) === hit)) changeNotice = notice;
  else button.remove();
}

/** Runs `action` on the present selection with the controls disabled, and reports its progress and
 * its failure. @param {string} name
 * @param {(search: Search, hits: SelectedHit[], progress: Node) => Promise<void>} action */
async function runSelectionAction(name, action) {
  changeNotice?.remove();
  getInput("selection-actions").disabled = true;
  const progress = new Text(`${name}: waiting for the archive…`);
  /** @type {HTMLElement | undefined} */
  let notice;
  const timer = setTimeout(() => (notice = showNotice(progress, "warning")), SLOW_ACTION_MS);
  await action(buildSelection(readView()), listSelectedHits(), progress).catch((error) =>
    showNotice(`${name}: ${describeError(error)}`, "error"),
  );
  clearTimeout(timer);
  notice?.remove();
  getInput("selection-actions").disabled = false;
}

/** Adds `labels` to the version `etag` of `id`.
 * @param {string} id @param {string} etag @param {string[]} labels */
function addLabels(id, etag, labels) {
  const options = { method: "PATCH", body: JSON.stringify({ add_keywords: labels }) };
  /** @param {Record<string, string>} headers */
  const sendAttempt = (headers) =>
    sendRequest(buildDocumentPath(id), { ...options, headers: { ...headers, "If-Match": etag } });
  return retryUpdate(sendAttempt, LABEL_RETRY_TIMEOUT_MS);
}

/** Adds the typed labels to each unchanged hit and its copies. The other hits stay selected.
 * @param {Search} search @param {SelectedHit[]} hits @param {Node} progress */
async function labelSelection(search, hits, progress) {
  const typed = readLabels("selection-labels");
  if (!typed.length) return;
  const { labels } = await requestJson("check-labels", undefined, { typed });
  const etags = await markChangedHits(search, hits);
  const total = formatCount(hits.flatMap(listIds).length, "document");
  const errors = [];
  let labeledCount = 0;
  const describeProgress = () =>
    `Added ${labels.join(", ")} to ${formatNumber(labeledCount)} of ${total}`;
  for (const hit of hits.filter((next) => !isChanged(next))) {
    let id = "";
    try {
      // The listed document is last, so that it shows the labels only if all its copies have them.
      for (id of listIds(hit).toReversed()) {
        progress.textContent = `${describeProgress()} so far…`;
        await addLabels(id, etags.get(id) ?? '""', labels);
        labeledCount++;
      }
      deselectHits([hit]);
    } catch (error) {
      if (hasAnyStatus(error, CHANGED_STATUSES)) hit.changedIds = [id];
      else errors.push(`${id}: ${describeError(error)}`);
      if (!hasAnyStatus(error, [...CHANGED_STATUSES, ...REFUSED_STATUSES])) break;
    }
  }
  const summary = `${describeProgress()}.`;
  if (errors.length)
    showNotice(`${summary} The others stay selected. ${errors.join(" ")}`, "error");
  if (hits.some(isChanged)) reportChangedHits(hits, summary);
  else if (!errors.length) {
    showNotice(summary, "");
    getInput("selection-labels").value = "";
  }
  dispatchEvent(new Event(RESULTS_CHANGED_EVENT));
}

/** Exports all of `hits`, or none. @param {Search} search @param {SelectedHit[]} hits */
async function exportSelection(search, hits) {
  if (!hits.some(isChanged))
    try {
      const etags = Object.fromEntries(hits.map(({ id, etag }) => [id, etag]));
      const body = JSON.stringify({ ...search, ids: hits.flatMap(listIds), etags });
      const response = await sendRequest("export-by-query", { method: "POST", body });
      return await saveResponse(response, "sealdex-export.zip");
    } catch (error) {
      if (!hasAnyStatus(error, CHANGED_STATUSES)) throw error;
    }
  // The gateway names only the first changed document.
  await markChangedHits(search, hits);
  if (!hits.some(isChanged)) throw new Error("A document changed meanwhile. Export again.");
  reportChangedHits(hits, "Nothing was exported.");
  dispatchEvent(new Event(RESULTS_CHANGED_EVENT));
}

getElement("select-page").onchange = () =>
  selectHits(listCheckboxes().map(getListedHit), getInput("select-page").checked);
getElement("clear-selection").onclick = () => selectHits(listSelectedHits(), false);
getElement("export-selection").onclick = () => runSelectionAction("Export", exportSelection);
handleSubmit("selection", () => runSelectionAction("Label", labelSelection));
