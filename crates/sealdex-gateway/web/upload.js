// The dialog that uploads files.

import {
  buildDocumentPath,
  hasStatus,
  putFile,
  requestJson,
  retryUpdate,
  UnknownOutcomeError,
} from "./api.js";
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
import { EXPIRY_EVENT, getCredential } from "./session.js";

/**
 * @typedef {object} Upload
 * @property {string} id
 * @property {File} file
 * @property {boolean} isDuplicate Whether another of the selected files has its name.
 * @property {import("./api.js").StoredDocument} [existing]
 * @property {boolean} [hasConflictingLabels]
 */

export let isUploading = false;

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

/** Returns whether the document and `labels` each have a label that the other lacks. The file may
 * then be another client's: a union would mix two clients, and a replacement could remove a wall.
 * @param {string[]} storedLabels @param {string[]} labels */
async function checkLabelConflict(storedLabels, labels) {
  if (!storedLabels.length || !labels.length) return false;
  // JavaScript has no case folding, and only the gateway knows which spellings are one label.
  const body = { labels: [...storedLabels, ...labels] };
  /** @type {{ normalized: string[] }} */
  const { normalized } = await requestJson("directory-labels", undefined, body);
  const stored = new Set(normalized.slice(0, storedLabels.length));
  const typed = new Set(normalized.slice(storedLabels.length));
  return new Set(normalized).size > Math.max(stored.size, typed.size);
}

function showDialog() {
  if (!getDialog("upload").open) getDialog("upload").showModal();
}

async function uploadFiles() {
  const labels = readLabels();
  const prefix = getInput("upload-prefix").value.trim();
  const files = Array.from(getInput("upload-files").files ?? []);
  const lastFiles = new Map(files.map((file) => [file.name, file]));
  const duplicateNames = new Set(
    files.filter((file) => lastFiles.get(file.name) !== file).map((file) => file.name),
  );
  /** @type {Upload[]} */
  const uploads = files.map((file) => ({
    id: prefix + file.name,
    file,
    isDuplicate: duplicateNames.has(file.name),
  }));
  setText("upload-report", "");
  setText("upload-progress", "Checking for existing documents…");
  getElement("close-upload").focus();
  setUploading(true);
  try {
    const choice = await resolveConflicts(uploads, labels).finally(() =>
      setText("upload-progress", ""),
    );
    if (choice === "cancel") return;
    let savedCount = 0;
    const failedFiles = new DataTransfer();
    for (const [index, upload] of uploads.entries()) {
      setText(
        "upload-progress",
        `Uploading file ${index + 1} of ${uploads.length}. Keep this tab open.`,
      );
      const row = getElement("upload-report").appendChild(createElement("li", {}));
      if (upload.existing && choice === "skip" && !upload.hasConflictingLabels)
        showOutcome(row, "warning", `${upload.id}: skipped`);
      else if (await uploadFile(upload, labels, row)) savedCount++;
      else failedFiles.items.add(upload.file);
    }
    setText("upload-progress", `Saved ${savedCount} of ${formatCount(uploads.length, "file")}.`);
    // The form keeps its labels only for a retry, because the next files may be another client's.
    if (failedFiles.files.length) getInput("upload-files").files = failedFiles.files;
    else resetForm();
    showDialog();
    if (getCredential()) searchDocuments();
  } finally {
    setUploading(false);
  }
}

/** Asks once about all replaceable documents. Returns "replace", "skip" or "cancel".
 * @param {Upload[]} uploads @param {string[]} labels @returns {Promise<string>} */
async function resolveConflicts(uploads, labels) {
  for (const upload of uploads.filter(({ isDuplicate }) => !isDuplicate)) {
    upload.existing = await requestJson(buildDocumentPath(upload.id)).catch((error) => {
      if (!hasStatus(error, 404)) throw error;
    });
    upload.hasConflictingLabels = await checkLabelConflict(upload.existing?.keywords ?? [], labels);
  }
  const conflicts = uploads.filter((upload) => upload.existing && !upload.hasConflictingLabels);
  if (!conflicts.length) return "skip";
  setText("upload-progress", "");
  setText(
    "conflict-summary",
    `Already stored: ${formatCount(conflicts.length, "file")}. A replaced file keeps the labels shown here.`,
  );
  getElement("conflict-list").replaceChildren(
    ...createListItems(conflicts, ({ id, existing }) =>
      createElement("li", {}, id, createLabelList(existing?.keywords ?? [])),
    ),
  );
  const panel = getElement("conflicts");
  panel.hidden = false;
  showDialog();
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

/** @param {string[]} labels */
const createLabelList = (labels) =>
  createElement("ul", { className: "chips" }, ...createChips(labels));

/** Returns whether the file was saved.
 * @param {Upload} upload @param {string[]} labels @param {HTMLElement} row */
async function uploadFile(upload, labels, row) {
  const { id, file, existing } = upload;
  if (upload.isDuplicate) {
    showOutcome(
      row,
      "error",
      `${id}: not saved, because several of the selected files have this name. Rename them, or upload each with its own ID prefix.`,
    );
    return false;
  }
  if (existing && upload.hasConflictingLabels) {
    showOutcome(
      row,
      "error",
      `${id}: not saved, because a document with other labels has this ID. Enter an ID prefix to keep both, or clear the labels to replace it.`,
    );
    row.append(createLabelList(existing.keywords));
    return false;
  }
  const form = new FormData();
  for (const label of [...(existing?.keywords ?? []), ...labels]) form.append("keyword", label);
  form.append("file", file);
  const stage = createElement("span", {}, `${id}: sending…`);
  const progress = createElement("progress", { value: 0, ariaLabel: id });
  row.append(stage, progress);
  /** @param {number} fraction */
  const showProgress = (fraction) => {
    progress.value = fraction;
    if (fraction === 1) progress.removeAttribute("value");
    stage.textContent = `${id}: ${fraction === 1 ? "reading its text" : "sending"}…`;
  };
  const condition = { [existing ? "If-Match" : "If-None-Match"]: existing?.etag ?? "*" };
  try {
    await retryUpdate((headers) => putFile(id, form, { ...headers, ...condition }, showProgress));
  } catch (error) {
    const hint = hasStatus(error, 403) ? " Check its labels and its ID prefix." : "";
    if (error instanceof UnknownOutcomeError)
      showOutcome(row, "warning", `${id}: ${error.message}`);
    else showOutcome(row, "error", `${id}: not saved. ${describeError(error)}${hint}`);
    return false;
  }
  /** @type {import("./api.js").StoredDocument | null} */
  const stored = await requestJson(buildDocumentPath(id)).catch(() => null);
  if (!stored) showOutcome(row, "warning", `${id}: saved, but its labels could not be read back`);
  else if (stored.warning) showOutcome(row, "warning", `${id}: saved, but ${stored.warning}`);
  else showOutcome(row, "", `${id}: saved with ${formatCount(stored.word_count, "word")}`);
  if (stored)
    row.append(stored.keywords.length ? createLabelList(stored.keywords) : " (no labels)");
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
  if (isUploading && getCredential()) event.preventDefault();
});
// A reload would erase the only record of which files were saved, so it waits for the dialog.
window.addEventListener(EXPIRY_EVENT, (event) => {
  const dialog = getDialog("upload");
  if (!getElement("upload-report").firstChild || !(isUploading || dialog.open)) return;
  event.preventDefault();
  getDialog("document").close();
  for (const element of document.querySelectorAll("[data-signed-in]"))
    element.setAttribute("hidden", "");
  setText("upload-error", "Your sign-in has expired. Close this report to sign in again.");
  dialog.onclose = () => location.reload();
  showDialog();
});
