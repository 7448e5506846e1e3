// The hits that the user has selected, on any page of one search, and what labels or exports them.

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

export const LABELS_CHANGED_EVENT = "sealdex-labels-changed";

/** @type {Set<string>} */
const selectedIds = new Set();
/** The hidden copies of each listed hit, which are selected with it. @type {WeakMap<Element, string[]>} */
const copyIds = new WeakMap();
/** The search that `selectedIds` are from, without its page and order. */
let selectedSearch = "";
let canSelect = false;

const listCheckboxes = () => [...getElement("results").querySelectorAll("input")];
/** @param {HTMLInputElement} checkbox */
const listIds = (checkbox) => [checkbox.value, ...(copyIds.get(checkbox) ?? [])];

/** Clears the selection, and offers the actions that `permissions` allow. @param {string[]} permissions */
export function setSelectionPermissions(permissions) {
  getElement("label-controls").hidden = !permissions.includes("write");
  getElement("export-selection").hidden = !permissions.includes("export");
  canSelect = permissions.includes("write") || permissions.includes("export");
  selectedIds.clear();
}

/** Returns the checkbox of a hit, if the caller can act on a selection.
 * @param {string} id @param {string} title @param {string[]} duplicateIds */
export function createCheckboxes(id, title, duplicateIds) {
  const checkbox = createElement("input", { type: "checkbox", value: id });
  checkbox.ariaLabel = `Select ${title}`;
  copyIds.set(checkbox, duplicateIds);
  checkbox.onchange = () => selectHits(listIds(checkbox), checkbox.checked);
  return canSelect ? [checkbox] : [];
}

/** @param {string[]} ids @param {boolean} isSelected */
function selectHits(ids, isSelected) {
  for (const id of ids)
    if (isSelected) selectedIds.add(id);
    else selectedIds.delete(id);
  renderSelection();
}

/** Shows the selection for the listed hits. Another search clears it. */
export function renderSelection() {
  const search = buildAddress({ sort: "", cursors: [], documentId: "" });
  if (search !== selectedSearch) selectedIds.clear();
  selectedSearch = search;
  const checkboxes = listCheckboxes();
  for (const checkbox of checkboxes) checkbox.checked = selectedIds.has(checkbox.value);
  const checkedCount = checkboxes.filter(({ checked }) => checked).length;
  getInput("select-page").checked = checkedCount === checkboxes.length;
  getInput("select-page").indeterminate = checkedCount > 0 && checkedCount < checkboxes.length;
  getElement("selection").hidden = !checkboxes.length;
  getElement("selection-actions").hidden = !selectedIds.size;
  const summary = `${formatNumber(selectedIds.size)} selected${readView().deduplicates ? ", with copies" : ""}`;
  setText("selection-count", selectedIds.size ? summary : "Select this page");
}

/** Runs `action` with the controls disabled, and reports its failure.
 * @param {string} name @param {() => Promise<void>} action */
async function runSelectionAction(name, action) {
  getInput("selection-actions").disabled = true;
  await action().catch((error) => showNotice(`${name}: ${describeError(error)}`, "error"));
  getInput("selection-actions").disabled = false;
}

/** Adds the typed labels to each selected document. Those that fail stay selected. */
async function labelSelection() {
  const typed = readLabels("selection-labels");
  if (!typed.length) return;
  const ids = [...selectedIds];
  const { labels } = await requestJson("check-labels", undefined, { typed });
  const body = JSON.stringify({ add_keywords: labels });
  const errors = [];
  for (const id of ids)
    try {
      await retryUpdate((headers) =>
        sendRequest(buildDocumentPath(id), { method: "PATCH", body, headers }),
      );
      selectedIds.delete(id);
    } catch (error) {
      errors.push(describeError(error));
    }
  const labeledCount = formatNumber(ids.length - errors.length);
  const summary = `Added ${labels.join(", ")} to ${labeledCount} of ${formatCount(ids.length, "document")}.`;
  if (errors.length) showNotice(`${summary} The others stay selected. ${errors[0]}`, "error");
  else showNotice(summary, "");
  if (!errors.length) getInput("selection-labels").value = "";
  dispatchEvent(new Event(LABELS_CHANGED_EVENT));
}

async function exportSelection() {
  const { query, include_family, deduplicate } = buildSelection(readView());
  const body = JSON.stringify({ query, include_family, deduplicate, ids: [...selectedIds] });
  const response = await sendRequest("export-by-query", { method: "POST", body }).catch((error) => {
    if (!hasStatus(error, 404)) throw error;
    throw new Error(
      "A selected document no longer matches. Clear the selection, and select again.",
    );
  });
  await saveResponse(response, "sealdex-export.zip");
}

getElement("select-page").onchange = () =>
  selectHits(listCheckboxes().flatMap(listIds), getInput("select-page").checked);
getElement("clear-selection").onclick = () => selectHits([...selectedIds], false);
getElement("export-selection").onclick = () => runSelectionAction("Export", exportSelection);
handleSubmit("selection", () => runSelectionAction("Label", labelSelection));
