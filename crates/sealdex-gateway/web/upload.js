// The dialog that uploads files.

import { buildDocumentPath, hasStatus, putFile, requestJson } from "./api.js";
import {
  createChips,
  createElement,
  createListItems,
  describeError,
  formatCount,
  getDialog,
  getElement,
  getInput,
  handleSubmit,
  runAction,
  setText,
} from "./dom.js";
import { searchDocuments } from "./results.js";

/** @typedef {{ id: string, file: File, existing?: import("./api.js").StoredDocument }} Upload */

let isUploading = false;

/** Splits at commas outside quotation marks: `client:"Acme, Inc.", year:2024`. */
function readLabels() {
  const items =
    getInput("upload-keywords")
      .value.replace(/[“”]/g, '"')
      .match(/(?:"[^"]*"?|[^,"])+/g) ?? [];
  return items.map((item) => item.replaceAll('"', "").trim()).filter(Boolean);
}

/** @param {boolean} value */
function setUploading(value) {
  isUploading = value;
  getInput("upload-fields").disabled = value;
  setText("show-upload", value ? "Uploading…" : "Upload files");
}

function resetForm() {
  /** @type {HTMLFormElement} */ (getElement("upload-form")).reset();
  setText("upload-labels", "");
}

async function uploadFiles() {
  const labels = readLabels();
  const prefix = getInput("upload-prefix").value.trim();
  /** @type {Upload[]} */
  const uploads = Array.from(getInput("upload-files").files ?? [], (file) => ({
    id: prefix + file.name,
    file,
  }));
  setText("upload-report", "");
  setText("upload-progress", "Checking for existing documents…");
  getElement("close-upload").focus();
  setUploading(true);
  try {
    const choice = await resolveConflicts(uploads).finally(() => setText("upload-progress", ""));
    if (choice === "cancel") return;
    let savedCount = 0;
    for (const [index, upload] of uploads.entries()) {
      setText(
        "upload-progress",
        `Uploading file ${index + 1} of ${uploads.length}. Keep this tab open.`,
      );
      const row = getElement("upload-report").appendChild(createElement("li", {}));
      if (upload.existing && choice === "skip")
        showOutcome(row, "warning", `${upload.id}: skipped`);
      else savedCount += Number(await uploadFile(upload, labels, row));
    }
    setText("upload-progress", `Saved ${savedCount} of ${formatCount(uploads.length, "file")}.`);
    // The next files may be another client's.
    resetForm();
    if (!getDialog("upload").open) getDialog("upload").showModal();
    searchDocuments();
  } finally {
    setUploading(false);
  }
}

/** Asks once about all documents that exist. Returns "replace", "skip" or "cancel".
 * @param {Upload[]} uploads @returns {Promise<string>} */
async function resolveConflicts(uploads) {
  for (const upload of uploads) {
    upload.existing = await requestJson(buildDocumentPath(upload.id)).catch((error) => {
      if (!hasStatus(error, 404)) throw error;
    });
  }
  const conflicts = uploads.filter((upload) => upload.existing);
  if (!conflicts.length) return "skip";
  setText("upload-progress", "");
  setText(
    "conflict-summary",
    `Already stored: ${formatCount(conflicts.length, "file")}. A replaced file keeps the labels shown here.`,
  );
  getElement("conflict-list").replaceChildren(
    ...createListItems(conflicts, ({ id, existing }) =>
      createElement(
        "li",
        {},
        id,
        createElement("ul", { className: "chips" }, ...createChips(existing?.keywords ?? [])),
      ),
    ),
  );
  const panel = getElement("conflicts");
  panel.hidden = false;
  if (!getDialog("upload").open) getDialog("upload").showModal();
  getElement("skip-existing").focus();
  const choice = await new Promise((resolve) => {
    for (const button of panel.querySelectorAll("button"))
      button.onclick = () => resolve(button.value);
  });
  panel.hidden = true;
  getElement("close-upload").focus();
  return choice;
}

/** @param {HTMLElement} row @param {string} className @param {string} textContent */
const showOutcome = (row, className, textContent) => Object.assign(row, { className, textContent });

/** Returns whether the file was saved.
 * @param {Upload} upload @param {string[]} labels @param {HTMLElement} row */
async function uploadFile({ id, file, existing }, labels, row) {
  const form = new FormData();
  for (const label of [...(existing?.keywords ?? []), ...labels]) form.append("keyword", label);
  form.append("file", file);
  const stage = createElement("span", {}, `${id}: sending…`);
  const progress = createElement("progress", { value: 0, ariaLabel: id });
  row.append(stage, progress);
  try {
    await putFile(id, form, existing?.etag, (fraction) => {
      progress.value = fraction;
      if (fraction < 1) return;
      progress.removeAttribute("value");
      stage.textContent = `${id}: reading its text…`;
    });
  } catch (error) {
    showOutcome(row, "error", `${id}: ${describeError(error)}`);
    return false;
  }
  /** @type {import("./api.js").StoredDocument | null} */
  const stored = await requestJson(buildDocumentPath(id)).catch(() => null);
  if (!stored) showOutcome(row, "warning", `${id}: saved, but its labels could not be read back`);
  else if (stored.warning) showOutcome(row, "warning", `${id}: saved, but ${stored.warning}`);
  else showOutcome(row, "", `${id}: saved with ${formatCount(stored.word_count, "word")}`);
  if (stored)
    row.append(
      stored.keywords.length
        ? createElement("ul", { className: "chips" }, ...createChips(stored.keywords))
        : " (no labels)",
    );
  return true;
}

handleSubmit("upload-form", () => runAction("upload-error", uploadFiles));
getElement("upload-keywords").oninput = () =>
  getElement("upload-labels").replaceChildren(...createChips(readLabels()));
getElement("show-upload").onclick = () => {
  if (!isUploading) resetForm();
  getDialog("upload").showModal();
};
getElement("close-upload").onclick = () => getDialog("upload").close();
window.addEventListener("beforeunload", (event) => {
  if (isUploading) event.preventDefault();
});
