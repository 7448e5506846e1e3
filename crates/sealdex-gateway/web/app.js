// Signs in, and shows the current view.

import {
  buildAddress,
  navigateTo,
  NAVIGATION_EVENT,
  readView,
  setViewOwner,
  storeLinkedView,
} from "./address.js";
import { hasStatus, requestJson, sendRequest } from "./api.js";
import { pollStatus } from "./cluster.js";
import {
  createElement,
  describeError,
  getElement,
  getInput,
  handleSubmit,
  ignoreDisplacedClicks,
  setText,
  sleep,
} from "./dom.js";
import { showNotice } from "./notices.js";
import { getLoadedId, listLinkedIds, refreshDocument, showDocument } from "./reader.js";
import { listHitIds, refreshCount, refreshResults, searchDocuments } from "./results.js";
import { clearNewMatches, listNewIds } from "./saved.js";
import { setSelectionPermissions } from "./selection.js";
import {
  clearSession,
  clearUnconfirmedSignOut,
  getCredential,
  hasProviderSession,
  isSignOutPending,
  isSignOutUnconfirmed,
  recordProviderSession,
  recordSignOut,
  requestCredential,
  SIGN_IN_ERROR_ITEM,
  storeCredential,
} from "./session.js";
import {
  confirmSignOut,
  describeSavedFiles,
  describeStoppedUpload,
  listExistingIds,
  removeHiddenUploads,
  setUploadPermission,
} from "./upload.js";

/** @typedef {{ api_key: string | null, person: string | null, permissions: string[], restricted: boolean, rights_digest: string }} Identity */

/** The key of the view to show after a sign-in at the identity provider. */
const RETURN_VIEW_ITEM = "sealdex-return-view";
const STOPPED_UPLOAD_ITEM = "sealdex-stopped-upload";
/** The same report with the ID of the file that was being sent. */
const DETAILED_STOPPED_UPLOAD_ITEM = "sealdex-detailed-stopped-upload";
/** The next person at this computer must not see that ID. */
const DETAILED_REPORT_DURATION_MS = 30_000;
/** The caller and the report of an upload that a reload or a navigation stopped. */
const UNLOADED_UPLOAD_ITEM = "sealdex-unloaded-upload";
const IDENTITY_INTERVAL_MS = 3000;
/** The limit of one request to `readable-documents`. */
const MAX_POLLED_IDS = 32;
const RETRY_INTERVAL_MS = 3000;
const NO_ACCESS_MESSAGE =
  "You are signed in, but have no access to documents. Ask your administrator to add you to a group.";
const UNCONFIRMED_SIGN_OUT_MESSAGE =
  "Sealdex could not confirm the sign-out. Sign out of your firm account before you leave this computer.";

let shownSearch = "";
let callerName = "";

/** Only the first reply to a sign-out has the ID token in its `end_session_url`, and any tab can
 * receive that reply. Unlike `localStorage`, a channel does not retain the token. */
const endSessionChannel = new BroadcastChannel("sealdex-end-session");

function showView() {
  const search = buildAddress({ documentId: "" });
  if (search !== shownSearch) searchDocuments();
  shownSearch = search;
  showDocument();
}

/** Moves `#key=` or `#token=` from the address to the tab's storage. Returns whether there was one. */
function storeLinkedCredential() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const credential = parameters.get("key") ?? parameters.get("token");
  if (!credential) return false;
  storeCredential(credential);
  if (parameters.has("token")) recordProviderSession();
  const returnKey = takeStoredItem(RETURN_VIEW_ITEM);
  if (returnKey) history.replaceState(returnKey, "", location.pathname);
  else storeLinkedView();
  return true;
}

/** @param {string} name */
function takeStoredItem(name) {
  const value = sessionStorage.getItem(name) ?? "";
  sessionStorage.removeItem(name);
  return value;
}

function showStoppedUpload() {
  const [report, details] = [STOPPED_UPLOAD_ITEM, DETAILED_STOPPED_UPLOAD_ITEM].map(takeStoredItem);
  if (!report) return;
  const prefix = "The sign-out stopped an upload. ";
  const message = /** @type {Node} */ (
    showNotice(prefix + (details || report), "warning").firstChild
  );
  setTimeout(() => (message.textContent = prefix + report), DETAILED_REPORT_DURATION_MS);
}

function storeUnloadedUpload() {
  const summary = getCredential() && describeStoppedUpload(true);
  const report = [callerName, `${summary} ${describeSavedFiles()}`];
  if (summary) sessionStorage.setItem(UNLOADED_UPLOAD_ITEM, JSON.stringify(report));
}

function showUnloadedUpload() {
  const [owner, report] = JSON.parse(takeStoredItem(UNLOADED_UPLOAD_ITEM) || "[]");
  if (owner === callerName) showNotice(`Leaving the page stopped an upload. ${report}`, "warning");
}

async function showSignIn() {
  showStoppedUpload();
  getElement("sign-out").hidden = !hasProviderSession();
  setText("sign-in-error", takeStoredItem(SIGN_IN_ERROR_ITEM));
  getElement("sign-in").hidden = false;
  getElement("api-key").focus();
  if (isSignOutUnconfirmed() && !(await sendSignOut()))
    setText("sign-in-error", UNCONFIRMED_SIGN_OUT_MESSAGE);
  const availability = await requestJson("sign-on/availability").catch(() => null);
  getElement("sign-on").hidden = !availability?.enabled;
}

/** Shows the current view with the rights of `identity`, which is null if it has none.
 * @param {Identity | null} identity */
function applyIdentity(identity) {
  const canWrite = identity?.permissions.includes("write");
  const name = identity?.person ?? identity?.api_key ?? "";
  setText("start-error", identity ? "" : NO_ACCESS_MESSAGE);
  setText("identity", `${name}${identity && !canWrite ? " (read only)" : ""}`);
  for (const element of document.querySelectorAll("[data-signed-in]"))
    element.toggleAttribute("hidden", !identity);
  setUploadPermission(canWrite ?? false);
  setSelectionPermissions(identity?.permissions ?? []);
  getElement("sidebar").hidden = identity?.restricted ?? true;
  if (shownSearch) {
    // What the page shows may now be behind a wall.
    refreshResults();
    refreshDocument();
    clearNewMatches();
  } else if (identity) {
    callerName = name;
    setViewOwner(name);
    showUnloadedUpload();
    pollStatus();
    if (!readView().query) getElement("query").focus();
    showView();
  }
}

/** Removes each document that a change has hidden from the results, the reader and the dialogs. */
async function removeHiddenDocuments() {
  const lists = [listHitIds(), getLoadedId(), listLinkedIds(), listExistingIds(), listNewIds()];
  const ids = [...new Set(lists.flat().filter(Boolean))];
  const hiddenIds = new Set(ids);
  for (let start = 0; start < ids.length; start += MAX_POLLED_IDS) {
    const body = { ids: ids.slice(start, start + MAX_POLLED_IDS) };
    const reply = await requestJson("readable-documents", undefined, body);
    for (const id of reply.ids) hiddenIds.delete(id);
  }
  /** @param {string} id */
  const isHidden = (id) => hiddenIds.has(id);
  if (!getCredential()) return;
  removeHiddenUploads(isHidden);
  if (listNewIds().some(isHidden)) clearNewMatches();
  if (listHitIds().some(isHidden)) refreshResults();
  else refreshCount();
  if (isHidden(getLoadedId())) showDocument();
  else if (listLinkedIds().some(isHidden)) refreshDocument();
}

/** Shows the page once the caller is known, and again whenever their rights change. */
async function showSearchPage() {
  getElement("sign-out").hidden = false;
  for (let shownRights; getCredential(); await sleep(IDENTITY_INTERVAL_MS)) {
    if (document.hidden && shownSearch) continue;
    try {
      /** @type {Identity | null} */
      const identity = await requestJson("identity").catch((error) => {
        if (!hasStatus(error, 403)) throw error;
        return null;
      });
      const rights = identity?.rights_digest ?? null;
      if (getCredential() && rights !== shownRights) applyIdentity(identity);
      shownRights = rights;
      if (identity?.restricted) await removeHiddenDocuments();
    } catch (error) {
      if (shownRights === undefined) setText("start-error", describeError(error));
    }
  }
}

/** Revokes `credential` and, if the sign-out is unconfirmed, the tokens that this browser's cookies
 * name. After that, the cookies can be the next person's. Returns null on a failure.
 * @returns {Promise<{ end_session_url?: string } | null>} */
async function sendSignOut(credential = "") {
  const headers = { Authorization: `Bearer ${credential}` };
  const sendsCookies = isSignOutUnconfirmed();
  const credentials = sendsCookies ? "same-origin" : "omit";
  const options = { method: "POST", headers, keepalive: true };
  const reply = await sendRequest("sign-out", { ...options, credentials })
    .then((response) => response.json())
    .catch((error) => (hasStatus(error, 401) ? {} : null));
  if (!reply || !sendsCookies) return reply;
  if (reply.end_session_url) endSessionChannel.postMessage(reply.end_session_url);
  clearUnconfirmedSignOut();
  return reply;
}

/** Clears this tab and revokes its token, if any tab has signed out since this one signed in.
 * With `endsProviderSession`, it then opens the identity provider's sign-out page. */
async function applySignOut(endsProviderSession = false) {
  if (!isSignOutPending()) return;
  const startTime = performance.now();
  const credential = getCredential();
  const detailedReport = describeStoppedUpload(endsProviderSession);
  clearSession();
  sessionStorage.setItem(STOPPED_UPLOAD_ITEM, describeStoppedUpload(false));
  // A fragment is a link that was opened after the sign-out.
  if (location.hash) storeLinkedView();
  else history.replaceState(null, "", location.pathname);
  // Without a connection, a reload would show the browser's error page instead of the warning.
  const notice = createElement("p", { className: "card", role: "alert" }, "Signing out…");
  document.body = createElement("body", {}, notice);
  setTimeout(() => {
    notice.textContent = UNCONFIRMED_SIGN_OUT_MESSAGE;
    notice.classList.add("error");
  }, RETRY_INTERVAL_MS);
  let endSessionUrl = "";
  endSessionChannel.onmessage = (event) => (endSessionUrl ||= event.data);
  let reply = credential || isSignOutUnconfirmed() ? await sendSignOut(credential) : {};
  while (!reply) {
    await sleep(RETRY_INTERVAL_MS);
    reply = isSignOutUnconfirmed() ? await sendSignOut(credential) : {};
  }
  endSessionUrl ||= reply.end_session_url ?? "";
  if (endsProviderSession && endSessionUrl) return location.assign(endSessionUrl);
  if (performance.now() - startTime < DETAILED_REPORT_DURATION_MS)
    sessionStorage.setItem(DETAILED_STOPPED_UPLOAD_ITEM, detailedReport);
  location.reload();
}

handleSubmit("sign-in", () => {
  storeCredential(getInput("api-key").value);
  location.reload();
});
handleSubmit("search-form", () => {
  const changes = { query: getInput("query").value, cursors: [], documentId: "" };
  // On a phone, the keyboard would cover the results.
  if (matchMedia("(pointer: coarse)").matches) getElement("result-count").focus();
  if (buildAddress(changes) === shownSearch) searchDocuments();
  else navigateTo(changes);
});
getElement("sort").onchange = () =>
  navigateTo({ query: getInput("query").value, sort: getInput("sort").value, cursors: [] });
getElement("include-family").onchange = () =>
  navigateTo({ includesFamily: getInput("include-family").checked, cursors: [] });
getElement("deduplicate").onchange = () =>
  navigateTo({ deduplicates: getInput("deduplicate").checked, cursors: [] });
getElement("sign-on").onclick = () => {
  sessionStorage.setItem(RETURN_VIEW_ITEM, history.state ?? "");
  location.assign("v1/sign-on/start");
};
getElement("sign-out").onclick = () => {
  if (!confirmSignOut()) return;
  recordSignOut();
  applySignOut(true);
};
window.onpagehide = storeUnloadedUpload;
window.onstorage = () => applySignOut();
// The back-forward cache can hold a page from before a sign-out.
window.onpageshow = (event) => event.persisted && location.reload();
// Following a link within the page also fires this event.
window.onpopstate = () => {
  if (storeLinkedCredential()) return location.reload();
  storeLinkedView();
  if (shownSearch) showView();
};
window.addEventListener(NAVIGATION_EVENT, showView);
ignoreDisplacedClicks();

const openerId = new URLSearchParams(location.hash.slice(1)).get("tab");
if (!storeLinkedCredential() && !isSignOutPending()) storeLinkedView();
if (openerId && !getCredential()) await requestCredential(openerId);
if (isSignOutPending()) applySignOut();
else if (getCredential()) showSearchPage();
else showSignIn();
