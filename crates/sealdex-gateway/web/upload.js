// The dialog that uploads files.

import {
  buildDocumentPath,
  fetchDocument,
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
  generateId,
  getDialog,
  getElement,
  getInput,
  handleSubmit,
  readLabels,
  removeQuotes,
  hideSignedInElements,
  runAction,
  setText,
} from "./dom.js";
import { refreshResults } from "./results.js";
import { EXPIRY_EVENT, getCredential, reloadAfterExpiry } from "./session.js";

/**
 * @typedef {object} Upload
 * @property {string} id
 * @property {File} file
 * @property {boolean} isDuplicate Whether another of the selected files has its name.
 * @property {Awaited<ReturnType<typeof fetchDocument>>} [existing]
 * @property {boolean} [hasConflictingLabels]
 * @property {boolean} [isHidden] Whether the caller could read `existing`, and no longer can.
 * @property {"saved" | "unknown"} [outcome] Absent unless the file may be stored.
 * @property {boolean} [isUnreadable] Whether the file has changed on disk since its selection.
 * @property {HTMLElement} [row] Its line of the report.
 */

/** A tab has an item with this prefix in `localStorage` while it uploads. */
const UPLOADING_ITEM_PREFIX = "sealdex-uploading-";
const uploadingItem = UPLOADING_ITEM_PREFIX + generateId();
const CHANGED_FILE_MESSAGE = "It was edited or moved after you chose it. Choose the file again.";

let isUploading = false;
let isExpiryReported = false;
let sendingId = "";
/** The files of the prompt or the report. @type {Upload[]} */
let uploads = [];
/** Ends the open prompt with "replace", "skip" or "cancel". @type {((choice: string) => void) | null} */
let answerPrompt = null;

const listUploadingItems = () =>
  Object.keys(localStorage).filter((name) => name.startsWith(UPLOADING_ITEM_PREFIX));

/** @param {Upload["outcome"]} outcome */
const listIds = (outcome) => uploads.filter((next) => next.outcome === outcome).map(({ id }) => id);

function summarizeUploads() {
  const [savedCount, unknownCount] = [listIds("saved").length, listIds("unknown").length];
  const total = formatCount(uploads.length, "file");
  return unknownCount
    ? `Of ${total}, ${savedCount} saved for certain, and ${unknownCount} that Sealdex could not confirm.`
    : `Saved ${savedCount} of ${total}.`;
}

export function describeSavedFiles() {
  const [saved, unknown] = [listIds("saved").join(", "), listIds("unknown").join(", ")];
  return [saved && `Saved: ${saved}.`, unknown && `Unconfirmed: ${unknown}.`].join(" ").trim();
}

/** Says what a stop leaves of this tab's upload, if there is one. The gateway stores a file
 * that it has received even if the connection closes. @param {boolean} includesId */
export function describeStoppedUpload(includesId) {
  if (!isUploading) return "";
  const summary = summarizeUploads();
  const name = includesId ? sendingId : "One more";
  return sendingId ? `${summary} ${name} was being sent, and may be saved too.` : summary;
}

/** Returns whether to sign out, and asks first if any tab is uploading. */
export function confirmSignOut() {
  const items = listUploadingItems();
  const question = isUploading
    ? `Sign out, and stop the upload? ${describeStoppedUpload(true)}`
    : "Sign out, and stop the upload in another tab? A file that is being sent may still be saved.";
  if ((isUploading || items.length) && !confirm(question)) return false;
  // A tab that has crashed leaves its item behind.
  for (const name of items) localStorage.removeItem(name);
  return true;
}

/** Only the gateway knows which labels are ambiguous, and which spellings are one label.
 * @param {string[]} typed @param {string[]} stored
 * @returns {Promise<{ labels: string[], normalized: string[] }>} */
const checkLabels = (typed, stored = []) =>
  requestJson("check-labels", undefined, { typed, stored });

/** @param {boolean} value */
function setUploading(value) {
  isUploading = value;
  if (value) localStorage.setItem(uploadingItem, "1");
  else localStorage.removeItem(uploadingItem);
  getInput("upload-fields").disabled = value;
  setText("show-upload", value ? "Uploading…" : "Upload files");
}

function resetForm() {
  /** @type {HTMLFormElement} */ (getElement("upload-form")).reset();
  setText("upload-labels", "");
}

function clearReport() {
  uploads = [];
  for (const part of ["progress", "error", "report"]) setText(`upload-${part}`, "");
}

/** Returns the IDs of the stored documents whose labels the dialog shows, or is about to. */
export const listExistingIds = () => uploads.filter(({ existing }) => existing).map(({ id }) => id);

/** Removes what the dialog has of the documents that the caller can no longer read.
 * @param {(id: string) => boolean} isHidden */
export function removeHiddenUploads(isHidden) {
  for (const upload of uploads.filter(({ id, existing }) => existing && isHidden(id))) {
    if (answerPrompt && isReplaceable(upload)) {
      answerPrompt("cancel");
      setText("upload-error", "A document or your access has changed, so nothing was uploaded.");
    }
    Object.assign(upload, { existing: undefined, isHidden: true });
    upload.row?.querySelector(".chips")?.remove();
  }
}

/** Offers uploads only if `canWrite`. A report stays, without the stored documents' labels.
 * @param {boolean} canWrite */
export function setUploadPermission(canWrite) {
  getElement("show-upload").hidden = getElement("upload-fields").hidden = !canWrite;
  if (canWrite) return;
  removeHiddenUploads(() => true);
  if (!isUploading && !uploads.length) getDialog("upload").close();
}

/** Returns whether the document and `labels` each have a label that the other lacks. The file may
 * then be another client's: a union would mix two clients, and a replacement could remove a wall.
 * @param {string[]} storedLabels @param {string[]} labels */
async function checkLabelConflict(storedLabels, labels) {
  if (!storedLabels.length || !labels.length) return false;
  const { normalized } = await checkLabels([], [...storedLabels, ...labels]);
  const stored = new Set(normalized.slice(0, storedLabels.length));
  const typed = new Set(normalized.slice(storedLabels.length));
  return new Set(normalized).size > Math.max(stored.size, typed.size);
}

function showDialog() {
  if (!getDialog("upload").open) getDialog("upload").showModal();
}

async function uploadFiles() {
  const typedLabels = readLabels("upload-keywords");
  const prefix = getInput("upload-prefix").value.trim();
  const files = Array.from(getInput("upload-files").files ?? []);
  const lastFiles = new Map(files.map((file) => [file.name, file]));
  const duplicateNames = new Set(
    files.filter((file) => lastFiles.get(file.name) !== file).map((file) => file.name),
  );
  uploads = files.map((file) => ({
    id: prefix + file.name,
    file,
    isDuplicate: duplicateNames.has(file.name),
  }));
  setText("upload-report", "");
  setText("upload-progress", "Checking for existing documents…");
  getElement("close-upload").focus();
  setUploading(true);
  try {
    const { labels } = typedLabels.length ? await checkLabels(typedLabels) : { labels: [] };
    const choice = await resolveConflicts(labels);
    if (choice === "cancel") return;
    const failedFiles = new DataTransfer();
    for (const [index, upload] of uploads.entries()) {
      setText(
        "upload-progress",
        `Uploading file ${index + 1} of ${uploads.length}. Keep this tab open.`,
      );
      const row = getElement("upload-report").appendChild(createElement("li", {}));
      upload.row = row;
      if (isReplaceable(upload) && choice === "skip")
        showOutcome(row, "warning", `${upload.id}: skipped`);
      else if (!(await uploadFile(upload, labels, row)) && !upload.isUnreadable)
        failedFiles.items.add(upload.file);
    }
    setText("upload-progress", summarizeUploads());
    // The form keeps its labels only for a retry, because the next files may be another client's.
    if (failedFiles.files.length || uploads.some(({ isUnreadable }) => isUnreadable))
      getInput("upload-files").files = failedFiles.files;
    else resetForm();
    showDialog();
    if (getCredential()) refreshResults();
  } catch (error) {
    setText("upload-progress", "");
    showDialog();
    throw error;
  } finally {
    setUploading(false);
  }
}

/** @param {Upload} upload */
const isReplaceable = ({ existing, hasConflictingLabels }) =>
  existing?.isWritable && existing.hold === null && !hasConflictingLabels;

/** Asks once about all replaceable documents. Returns "replace", "skip" or "cancel".
 * @param {string[]} labels @returns {Promise<string>} */
async function resolveConflicts(labels) {
  for (const upload of uploads.filter(({ isDuplicate }) => !isDuplicate)) {
    upload.existing = await fetchDocument(upload.id).catch((error) => {
      if (!hasStatus(error, 404)) throw error;
      return undefined;
    });
    upload.hasConflictingLabels = await checkLabelConflict(upload.existing?.keywords ?? [], labels);
  }
  const conflicts = uploads.filter(isReplaceable);
  setText("upload-progress", "");
  if (!conflicts.length) return "skip";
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
    answerPrompt = resolve;
    for (const button of panel.querySelectorAll("button"))
      button.onclick = () => resolve(button.value);
  });
  answerPrompt = null;
  panel.hidden = true;
  setText("conflict-list", "");
  getElement("close-upload").focus();
  return choice;
}

/** @param {HTMLElement} row @param {string} className @param {string} textContent */
const showOutcome = (row, className, textContent) => Object.assign(row, { className, textContent });

/** @param {string[]} labels */
const createLabelList = (labels) =>
  createElement("ul", { className: "chips" }, ...createChips(labels));

/** Returns false if `file` has changed since its selection, which Chromium notices. Firefox notices
 * only a shorter file, and cuts off the form of a longer one. @param {File} file */
async function checkUnchanged(file) {
  const start = Math.max(0, file.size - 1);
  const end = await file
    .slice(start)
    .arrayBuffer()
    .catch(() => null);
  return end?.byteLength === file.size - start;
}

/** @param {Upload} upload */
function describeConflict({ existing }) {
  if (!existing?.isWritable)
    return "that you may not replace has this ID. Enter an ID prefix to keep both";
  return existing.hold === null
    ? "with other labels has this ID. Enter an ID prefix to keep both, or clear the labels to replace it"
    : "on legal hold has this ID. Enter an ID prefix to keep both";
}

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
  if (upload.isHidden || (existing && !isReplaceable(upload))) {
    showOutcome(row, "error", `${id}: not saved, because a document ${describeConflict(upload)}.`);
    if (existing) row.append(createLabelList(existing.keywords));
    return false;
  }
  upload.isUnreadable = !(await checkUnchanged(file));
  if (upload.isUnreadable) {
    showOutcome(row, "error", `${id}: not saved. ${CHANGED_FILE_MESSAGE}`);
    return false;
  }
  const form = new FormData();
  // `FormData` would change the line ends of a string.
  for (const label of [...(existing?.keywords ?? []), ...labels])
    form.append("keyword", new Blob([label]));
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
  sendingId = id;
  let reply;
  try {
    reply = await retryUpdate((headers) =>
      putFile(id, form, { ...headers, ...condition }, showProgress),
    );
    upload.outcome = "saved";
  } catch (error) {
    const hint = hasStatus(error, 403) ? " Check its labels and its ID prefix." : "";
    if (error instanceof UnknownOutcomeError) {
      upload.outcome = "unknown";
      upload.isUnreadable = !(await checkUnchanged(file));
      const cause = upload.isUnreadable ? ` ${CHANGED_FILE_MESSAGE}` : "";
      showOutcome(row, "warning", `${id}: ${error.message}${cause}`);
    } else {
      upload.isUnreadable =
        hasStatus(error, 400) && describeError(error).includes("incomplete data");
      const cause = upload.isUnreadable ? CHANGED_FILE_MESSAGE : describeError(error) + hint;
      showOutcome(row, "error", `${id}: not saved. ${cause}`);
    }
    return false;
  } finally {
    sendingId = "";
  }
  /** @type {import("./api.js").StoredDocument | null} */
  const stored = await requestJson(buildDocumentPath(id)).catch(() => null);
  const warning = stored?.warning ?? reply?.warning;
  if (!stored) showOutcome(row, "warning", `${id}: saved, but its labels could not be read back`);
  else if (reply?.member_count !== undefined) {
    // The warning of a mailbox or an archive is a list, and does not continue a sentence.
    const summary = `${id}: saved as ${formatCount(reply.member_count, "document")}`;
    const notes = [...new Set([stored.warning, reply.warning])].filter(Boolean).join("; ");
    const sentence = notes && `. ${notes[0].toUpperCase()}${notes.slice(1)}`;
    showOutcome(row, notes && "warning", summary + sentence);
  } else if (warning) showOutcome(row, "warning", `${id}: saved, but ${warning}`);
  else showOutcome(row, "", `${id}: saved with ${formatCount(stored.word_count, "word")}`);
  if (stored)
    row.append(stored.keywords.length ? createLabelList(stored.keywords) : " (no labels)");
  return true;
}

handleSubmit("upload-form", () => runAction("upload-error", uploadFiles));
getElement("upload-keywords").oninput = () =>
  getElement("upload-labels").replaceChildren(
    ...createChips(readLabels("upload-keywords").map(removeQuotes)),
  );
getElement("show-upload").onclick = () => {
  if (!isUploading) resetForm();
  getDialog("upload").showModal();
};
getDialog("upload").onclose = () => isUploading || getDialog("upload").open || clearReport();
getElement("close-upload").onclick = () => getDialog("upload").close();
window.addEventListener("beforeunload", (event) => {
  if (isUploading && getCredential()) event.preventDefault();
});
window.addEventListener("pagehide", () => localStorage.removeItem(uploadingItem));
// A reload would erase the only record of which files were saved, so it waits for the dialog.
window.addEventListener(EXPIRY_EVENT, (event) => {
  const dialog = getDialog("upload");
  const hasReport = getElement("upload-report").firstChild && (isUploading || dialog.open);
  if (!hasReport || isExpiryReported) return;
  isExpiryReported = true;
  event.preventDefault();
  hideSignedInElements();
  setText("notices", "");
  setText("upload-error", "Your sign-in has expired. Close this report to sign in again.");
  // Other work can delay the reload further.
  dialog.addEventListener("close", () => reloadAfterExpiry(), { once: true });
  showDialog();
});
