// Signs in, and shows what the address names.

import { buildAddress, navigateTo, readView } from "./address.js";
import { hasStatus, requestJson, sendRequest } from "./api.js";
import { pollStatus } from "./cluster.js";
import {
  createElement,
  describeError,
  getElement,
  getInput,
  handleSubmit,
  setText,
  sleep,
} from "./dom.js";
import { showDocument } from "./reader.js";
import { searchDocuments } from "./results.js";
import {
  clearUnconfirmedSignOut,
  getCredential,
  isSignOutPending,
  isSignOutUnconfirmed,
  recordSignOut,
  removeCredential,
  SIGN_IN_ERROR_ITEM,
  storeCredential,
} from "./session.js";
import { isUploading } from "./upload.js";

/** @typedef {{ api_key: string | null, person: string | null, permissions: string[], restricted: boolean }} Identity */

const RETURN_ADDRESS_ITEM = "sealdex-return-address";
const RETRY_INTERVAL_MS = 3000;
const NO_ACCESS_MESSAGE =
  "You are signed in, but have no access to documents. Ask your administrator to add you to a group.";
const UNCONFIRMED_SIGN_OUT_MESSAGE =
  "Sealdex could not confirm the sign-out. Sign out of your firm account before you leave this computer.";

let shownSearch = "";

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
  history.replaceState(null, "", takeStoredItem(RETURN_ADDRESS_ITEM) || buildAddress({}));
  return true;
}

/** @param {string} name */
function takeStoredItem(name) {
  const value = sessionStorage.getItem(name) ?? "";
  sessionStorage.removeItem(name);
  return value;
}

async function showSignIn() {
  setText("sign-in-error", takeStoredItem(SIGN_IN_ERROR_ITEM));
  getElement("sign-in").hidden = false;
  getElement("api-key").focus();
  if (isSignOutUnconfirmed() && !(await sendSignOut()))
    setText("sign-in-error", UNCONFIRMED_SIGN_OUT_MESSAGE);
  const availability = await requestJson("sign-on/availability").catch(() => null);
  getElement("sign-on").hidden = !availability?.enabled;
}

/** @returns {Promise<Identity>} */
async function waitForIdentity() {
  for (; ; await sleep(RETRY_INTERVAL_MS)) {
    try {
      return await requestJson("identity");
    } catch (error) {
      setText("start-error", hasStatus(error, 403) ? NO_ACCESS_MESSAGE : describeError(error));
    }
  }
}

async function showSearchPage() {
  getElement("sign-out").hidden = false;
  const { person, api_key, permissions, restricted } = await waitForIdentity();
  const canWrite = permissions.includes("write");
  setText("start-error", "");
  setText("identity", `${person ?? api_key}${canWrite ? "" : " (read only)"}`);
  for (const element of document.querySelectorAll("[data-signed-in]"))
    element.removeAttribute("hidden");
  for (const id of ["show-upload", "delete"]) getElement(id).hidden = !canWrite;
  getElement("sidebar").hidden = restricted;
  if (!restricted) pollStatus();
  if (!readView().query) getElement("query").focus();
  showView();
}

/** Revokes `credential` and the tokens that this browser's cookie names. Returns null on a failure.
 * @returns {Promise<{ end_session_url?: string } | null>} */
async function sendSignOut(credential = "") {
  const headers = { Authorization: `Bearer ${credential}` };
  const reply = await sendRequest("sign-out", { method: "POST", headers, keepalive: true })
    .then((response) => response.json())
    .catch((error) => (hasStatus(error, 401) ? {} : null));
  if (reply) clearUnconfirmedSignOut();
  return reply;
}

/** Revokes the token of this tab, if any tab has signed out since this one signed in.
 * With `endsProviderSession`, it then opens the identity provider's sign-out page. */
async function applySignOut(endsProviderSession = false) {
  if (!isSignOutPending()) return;
  const credential = getCredential();
  removeCredential();
  history.replaceState(null, "", location.pathname);
  // Without a connection, a reload would show the browser's error page instead of the warning.
  const notice = createElement("p", { className: "card", role: "alert" }, "Signing out…");
  document.body = createElement("body", {}, notice);
  setTimeout(() => {
    notice.textContent = UNCONFIRMED_SIGN_OUT_MESSAGE;
    notice.classList.add("error");
  }, RETRY_INTERVAL_MS);
  let reply = await sendSignOut(credential);
  while (!reply) {
    await sleep(RETRY_INTERVAL_MS);
    reply = isSignOutUnconfirmed() ? await sendSignOut(credential) : {};
  }
  if (endsProviderSession && reply.end_session_url) location.assign(reply.end_session_url);
  else location.reload();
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
getElement("sign-on").onclick = () => {
  sessionStorage.setItem(RETURN_ADDRESS_ITEM, buildAddress({}));
  location.assign("v1/sign-on/start");
};
getElement("sign-out").onclick = () => {
  if (isUploading && !confirm("Sign out, and cancel the upload?")) return;
  recordSignOut();
  applySignOut(true);
};
window.onstorage = () => applySignOut();
// The back-forward cache can hold a page from before a sign-out.
window.onpageshow = (event) => event.persisted && location.reload();
window.onhashchange = () => {
  if (storeLinkedCredential()) location.reload();
  else if (shownSearch) showView();
};

storeLinkedCredential();
if (isSignOutPending()) applySignOut();
else if (getCredential()) showSearchPage();
else showSignIn();
