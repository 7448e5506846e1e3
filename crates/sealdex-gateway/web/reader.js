// The dialog that shows one document as text.

import { navigateTo, readView } from "./address.js";
import { buildDocumentPath, requestJson, retryUpdate, sendRequest } from "./api.js";
import {
  createChips,
  createElement,
  createMarkedText,
  describeError,
  formatBytes,
  formatCount,
  formatDate,
  getDialog,
  getElement,
  getInput,
  runAction,
  setText,
} from "./dom.js";
import { revealFocusedHit, searchDocuments } from "./results.js";

const MAX_LISTED_MAILBOXES = 5;
let matchIndex = 0;

/** Opens the document in the address, or closes the dialog if there is none. */
export function showDocument() {
  const { documentId, query } = readView();
  const dialog = getDialog("document");
  setText("document-id", documentId);
  for (const part of ["summary", "keywords", "warning", "note", "content"])
    setText(`document-${part}`, "");
  for (const id of ["document-actions", "matches"]) getElement(id).hidden = true;
  if (!documentId) dialog.close();
  else if (!dialog.open) dialog.showModal();
  return runAction(
    "document-error",
    (signal) => documentId && loadDocument(documentId, query, signal),
  );
}

/** @param {string} id @param {string} query @param {AbortSignal} signal */
async function loadDocument(id, query, signal) {
  /** @type {import("./api.js").StoredDocument} */
  const stored = await requestJson(buildDocumentPath(id), signal);
  const details = [
    formatDate(stored.date),
    listMailboxes("From", stored.from),
    listMailboxes("To", stored.to),
    formatBytes(stored.content_length),
    formatCount(stored.word_count, "indexed word"),
  ];
  setText(
    "document-summary",
    stored.kind === "empty" ? "Labels only" : details.filter(Boolean).join(" · "),
  );
  getElement("document-keywords").append(...createChips(stored.keywords));
  setText("document-warning", stored.warning ? `Not fully searchable: ${stored.warning}` : "");
  getElement("download").hidden = stored.kind === "empty";
  getElement("download").onclick = () =>
    downloadDocument(id, stored.file_name || id).catch(showError);
  getElement("delete").onclick = () => deleteDocument(id, stored.etag).catch(showError);
  getElement("document-actions").hidden = false;
  if (stored.kind === "empty") return;
  setText("document-note", "Reading the document…");
  try {
    renderText(await requestJson(buildDocumentPath(id, "/text"), signal, { query }));
  } catch (error) {
    if (!signal.aborted) setText("document-note", "");
    throw error;
  }
}

/** @param {string} heading @param {string[]} mailboxes */
function listMailboxes(heading, mailboxes = []) {
  const others = mailboxes.length > MAX_LISTED_MAILBOXES ? " and others" : "";
  return mailboxes.length
    ? `${heading} ${mailboxes.slice(0, MAX_LISTED_MAILBOXES).join(", ")}${others}`
    : "";
}

/** @param {import("./api.js").DocumentText} reply */
function renderText({ text, excerpt, from_index, truncated }) {
  const note = getElement("document-note");
  note.replaceChildren();
  if (from_index) note.append("These are the indexed words, without capitals or punctuation. ");
  if (truncated)
    note.append("Part of the text may not be shown. Download the file to read all of it. ");
  if (text.length < 2 && excerpt.length > 1)
    note.append(
      "The match is in text that is not shown here, such as a tracked deletion: ",
      createMarkedText(excerpt),
    );
  getElement("document-content").append(createMarkedText(text));
  getElement("document-content").scrollTop = 0;
  selectMatch(0);
}

/** @param {number} index Wraps around at both ends. */
function selectMatch(index) {
  const content = getElement("document-content");
  const marks = content.getElementsByTagName("mark");
  getElement("matches").hidden = !marks.length;
  if (!marks.length) return;
  marks[matchIndex]?.classList.remove("current");
  matchIndex = (index + marks.length) % marks.length;
  marks[matchIndex].classList.add("current");
  content.scrollTop = marks[matchIndex].offsetTop - content.clientHeight / 3;
  setText("match-position", `Match ${matchIndex + 1} of ${marks.length}`);
}

/** @param {unknown} error */
const showError = (error) => setText("document-error", describeError(error));

/** @param {string} id @param {string} fileName */
async function downloadDocument(id, fileName) {
  const response = await sendRequest(buildDocumentPath(id, "/content"));
  // With its own media type, an HTML document could run in this page's origin.
  const blob = new Blob([await response.blob()], { type: "application/octet-stream" });
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** @param {string} id @param {string} etag The version that the dialog shows. */
async function deleteDocument(id, etag) {
  if (!confirm(`Delete ${id}? This cannot be undone.`)) return;
  setText("document-error", "");
  getInput("delete").disabled = true;
  await retryUpdate((headers) =>
    sendRequest(buildDocumentPath(id), {
      method: "DELETE",
      headers: { ...headers, "If-Match": etag },
    }),
  ).finally(() => (getInput("delete").disabled = false));
  if (readView().documentId === id) getDialog("document").close();
  searchDocuments();
}

getElement("previous-match").onclick = () => selectMatch(matchIndex - 1);
getElement("next-match").onclick = () => selectMatch(matchIndex + 1);
getDialog("document").onclose = () => {
  revealFocusedHit();
  if (!getDialog("document").open && readView().documentId) navigateTo({ documentId: "" });
};
