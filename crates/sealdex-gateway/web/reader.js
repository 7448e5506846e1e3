// The dialog that shows one document as text.

import { navigateTo, readView, removeDocumentFromViews, setLinkTarget } from "./address.js";
import {
  buildDocumentPath,
  fetchDocument,
  hasStatus,
  requestJson,
  retryUpdate,
  saveResponse,
  sendRequest,
  UnknownOutcomeError,
} from "./api.js";
import {
  createElement,
  createMarkedText,
  describeError,
  formatBytes,
  formatCount,
  formatDate,
  getDialog,
  getElement,
  getInput,
  hideSignedInElements,
  runAction,
  setText,
} from "./dom.js";
import { createLabelChips } from "./facets.js";
import { showNotice } from "./notices.js";
import { refreshResults, revealFocusedHit } from "./results.js";
import { EXPIRY_EVENT } from "./session.js";

const DOCUMENT_PARTS = [
  "summary",
  "container",
  "family",
  "keywords",
  "hold",
  "warning",
  "note",
  "content",
];
const MAX_LISTED_MAILBOXES = 5;
const MEMBER_PAGE_SIZE = 200;
let matchIndex = 0;
/** The IDs whose delete has no outcome yet. @type {Set<string>} */
const deletingIds = new Set();
let runningDownloadCount = 0;
/** The document whose details the dialog shows, or "". */
let loadedId = "";
export const getLoadedId = () => loadedId;
/** The relatives or members that the dialog names. @type {string[]} */
let linkedIds = [];
export const listLinkedIds = () => linkedIds;
/** The version whose text the dialog shows, or "". */
let textEtag = "";

/** Opens the document of the current view, or closes the dialog if there is none. */
export function showDocument() {
  const { documentId, query } = readView();
  const dialog = getDialog("document");
  loadedId = textEtag = "";
  linkedIds = [];
  setText("document-id", documentId);
  getElement("document-id").title = documentId;
  for (const part of DOCUMENT_PARTS) setText(`document-${part}`, "");
  for (const id of ["document-actions", "matches"]) getElement(id).hidden = true;
  if (!documentId) dialog.close();
  else if (!dialog.open) dialog.showModal();
  return runAction(
    "document-error",
    (signal) => documentId && loadDocument(documentId, query, signal),
  );
}

/** Loads the open document again, and keeps the reading position if it has not changed. */
export async function refreshDocument() {
  const content = getElement("document-content");
  const [id, etag, index, scrollTop] = [loadedId, textEtag, matchIndex, content.scrollTop];
  await showDocument();
  if (!etag || loadedId !== id || textEtag !== etag) return;
  selectMatch(index);
  content.scrollTop = scrollTop;
}

/** @param {string} id @param {string} query @param {AbortSignal} signal @returns {Promise<void>} */
async function loadDocument(id, query, signal) {
  const stored = await fetchDocument(id, signal);
  loadedId = id;
  const details = [
    formatDate(stored.date),
    listMailboxes("From", stored.from),
    listMailboxes("To", stored.to),
    formatBytes(stored.content_length),
    !stored.container && formatCount(stored.word_count, "indexed word"),
  ];
  setText(
    "document-summary",
    stored.kind === "empty" ? "Labels only" : details.filter(Boolean).join(" · "),
  );
  getElement("document-keywords").append(...createLabelChips(stored.keywords));
  setText("document-warning", stored.warning ? `Not fully searchable: ${stored.warning}` : "");
  if (stored.hold !== null) {
    const name = stored.hold && ` “${stored.hold}”`;
    setText("document-hold", `On legal hold${name}: it cannot be deleted or replaced.`);
  }
  if (stored.container_id)
    getElement("document-container").append("Part of ", createDocumentLink(stored.container_id));
  getElement("download").hidden = stored.kind === "empty" || Boolean(stored.container);
  getElement("download").onclick = () => {
    runningDownloadCount++;
    downloadDocument(id, stored.etag, stored.file_name || id)
      .catch((error) => showError(id, "Download", error))
      .finally(() => runningDownloadCount--);
  };
  getElement("delete").hidden = true;
  getElement("delete").onclick = () => deleteDocument(id, stored);
  renderDeleteButton();
  getElement("document-actions").hidden = false;
  if (stored.kind !== "empty" && !stored.container)
    setText("document-note", "Reading the document…");
  // The confirmation of a delete mentions the attachments.
  if (stored.family_id) await listRelatives(id, stored.family_id, signal);
  showPermittedActions(id, stored, signal);
  if (stored.kind === "empty") return;
  if (stored.container) return listMembers(id, stored.container, signal);
  try {
    const headers = { "If-Match": stored.etag };
    const options = { method: "POST", body: JSON.stringify({ query }), headers, signal };
    renderText(await (await sendRequest(buildDocumentPath(id, "/text"), options)).json());
    textEtag = stored.etag;
  } catch (error) {
    if (!signal.aborted && hasStatus(error, 412)) return showDocument();
    if (!signal.aborted) setText("document-note", "");
    throw error;
  }
}

/** Offers Download and Delete if they would work. In a mailbox or an archive, that depends on the
 * other members, which takes searches, so the text does not wait for it.
 * @param {string} id @param {Awaited<ReturnType<typeof fetchDocument>>} stored
 * @param {AbortSignal} signal */
async function showPermittedActions(id, stored, signal) {
  let actions = {
    can_download: stored.container !== "content_deleted",
    can_delete: stored.isWritable && stored.hold === null,
    has_held_member: false,
  };
  // Without a reply, the gateway still refuses what is forbidden.
  if (stored.container || (stored.container_id && actions.can_delete))
    actions = await requestJson(buildDocumentPath(id, "/actions"), signal).catch(() => actions);
  if (signal.aborted) return;
  getElement("download").hidden = stored.kind === "empty" || !actions.can_download;
  getElement("delete").hidden = !actions.can_delete;
  if (actions.has_held_member)
    setText(
      "document-hold",
      "Part of this mailbox or archive is on legal hold, so none of it can be deleted.",
    );
}

/** @param {string} documentId @param {string} text */
function createDocumentLink(documentId, text = documentId) {
  const link = createElement("a", {}, text);
  setLinkTarget(link, { documentId });
  return link;
}

/** Links to the other documents in the family of `id`, since a message is stored without them.
 * @param {string} id @param {string} familyId @param {AbortSignal} signal */
async function listRelatives(id, familyId, signal) {
  /** @type {import("./results.js").SearchReply} */
  const reply = await requestJson("search", signal, { family_id: id });
  const relatives = reply.ids.filter((other) => other !== id);
  relatives.sort();
  linkedIds = relatives;
  relatives.forEach((other, index) => {
    const name = other === familyId ? "the message" : other.slice(`${familyId}!/`.length);
    const heading = id === familyId ? "Attachments: " : "Sent with ";
    getElement("document-family").append(index ? ", " : heading, createDocumentLink(other, name));
  });
}

/** Appends one page of the members of the container `id` to the dialog.
 * @param {string} id @param {string} state @param {AbortSignal} signal @param {string} [cursor] */
async function listMembers(id, state, signal, cursor) {
  const search = { container_id: id, sort: "date", limit: MEMBER_PAGE_SIZE, cursor };
  /** @type {import("./results.js").SearchReply} */
  const reply = await requestJson("search", signal, search);
  const notes = [
    `This mailbox or archive has ${formatCount(reply.count, "document")} that you can read.`,
    state === "expanding" && "More are being stored.",
    state === "content_deleted" && "The original file was deleted with one of them.",
  ];
  setText("document-note", notes.filter(Boolean).join(" "));
  linkedIds.push(...reply.ids);
  const content = getElement("document-content");
  for (const memberId of reply.ids)
    content.append(createDocumentLink(memberId, memberId.slice(`${id}!/`.length)), "\n");
  const nextCursor = reply.cursor;
  if (!nextCursor) return;
  const button = createElement("button", { type: "button" }, "Show more");
  button.onclick = () => {
    button.remove();
    runAction("document-error", (next) => listMembers(id, state, next, nextCursor));
  };
  content.append(button);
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

/** Shows the failure of `action` in the dialog of `id`, or on the page if that has been closed.
 * @param {string} id @param {string} action @param {unknown} error */
function showError(id, action, error) {
  const isOpen = readView().documentId === id && getDialog("document").open;
  if (isOpen) setText("document-error", describeError(error));
  // An unknown outcome can leave the list out of date, so its message must outlast the dialog.
  if (!isOpen || error instanceof UnknownOutcomeError)
    showNotice(`${action} of ${id}: ${describeError(error)}`, "error");
}

/** @param {string} id @param {string} etag The version that the dialog shows.
 * @param {string} fileName */
async function downloadDocument(id, etag, fileName) {
  setText("document-error", "");
  const options = { headers: { "If-Match": etag } };
  const response = await sendRequest(buildDocumentPath(id, "/content"), options).catch(
    async (error) => {
      if (!hasStatus(error, 412)) throw error;
      if (readView().documentId === id) await showDocument();
      throw new Error(
        "Someone has changed this document since you opened it, so nothing was downloaded. Check the new version, and download again.",
      );
    },
  );
  await saveResponse(response, fileName);
}

function renderDeleteButton() {
  const isDeleting = deletingIds.has(readView().documentId);
  getInput("delete").disabled = isDeleting;
  setText("delete", isDeleting ? "Deleting…" : "Delete");
}

/** @param {string} id @param {import("./api.js").StoredDocument} version What the dialog shows. */
async function deleteDocument(id, { etag, container, container_id }) {
  const members = container ? " and every document in it" : "";
  const original = container_id ? ` and the original file ${container_id}` : "";
  /** @param {string} other */
  const isAttached = (other) => other.startsWith(`${id}!/`) || other.startsWith(`${id}/`);
  const attachmentCount = container ? 0 : linkedIds.filter(isAttached).length;
  const attachments = attachmentCount
    ? ` This does not delete its ${formatCount(attachmentCount, "attachment")}.`
    : "";
  if (!confirm(`Delete ${id}${members}${original}?${attachments} This cannot be undone.`)) return;
  setText("document-error", "");
  deletingIds.add(id);
  renderDeleteButton();
  const progress = showNotice(`Deleting ${id}…`, "warning");
  try {
    await retryUpdate((headers) =>
      sendRequest(buildDocumentPath(id), {
        method: "DELETE",
        headers: { ...headers, "If-Match": etag },
      }),
    );
    const isOpen = readView().documentId === id;
    removeDocumentFromViews(id);
    if (isOpen) showDocument();
    showNotice(`Deleted ${id}.`, "");
  } catch (error) {
    const isOutdated = hasStatus(error, 412) && readView().documentId === id;
    if (isOutdated) await refreshDocument();
    showError(id, "Delete", error);
  }
  progress.remove();
  deletingIds.delete(id);
  renderDeleteButton();
  refreshResults();
}

getElement("previous-match").onclick = () => selectMatch(matchIndex - 1);
getElement("next-match").onclick = () => selectMatch(matchIndex + 1);
getDialog("document").onclose = () => {
  revealFocusedHit();
  if (!getDialog("document").open && readView().documentId) navigateTo({ documentId: "" });
};
// A reload would cancel the downloads and lose the outcomes of the deletes, so the user starts it.
window.addEventListener(EXPIRY_EVENT, (event) => {
  if (!runningDownloadCount && !deletingIds.size) return;
  event.preventDefault();
  hideSignedInElements();
  const message =
    "Your sign-in has expired. When your downloads and deletes have ended, dismiss this to sign in again.";
  showNotice(message, "warning", () => location.reload());
});
