// Signs in, and shows what the address names.

import { buildAddress, navigateTo, readView } from "./address.js";
import { CREDENTIAL_ITEM, replaceCredential, requestJson, SIGN_IN_ERROR_ITEM } from "./api.js";
import { pollStatus } from "./cluster.js";
import { describeError, getElement, getInput, handleSubmit, setText, sleep } from "./dom.js";
import { showDocument } from "./reader.js";
import { searchDocuments } from "./results.js";
import "./upload.js";

/** @typedef {{ api_key: string | null, person: string | null, permissions: string[], restricted: boolean }} Identity */

const RETURN_ADDRESS_ITEM = "sealdex-return-address";
const RETRY_INTERVAL_MS = 3000;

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
  sessionStorage.setItem(CREDENTIAL_ITEM, credential);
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
  const availability = await requestJson("sign-on/availability").catch(() => null);
  getElement("sign-on").hidden = !availability?.enabled;
}

/** @returns {Promise<Identity>} */
async function waitForIdentity() {
  for (; ; await sleep(RETRY_INTERVAL_MS)) {
    try {
      return await requestJson("identity");
    } catch (error) {
      setText("start-error", describeError(error));
    }
  }
}

async function showSearchPage() {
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

handleSubmit("sign-in", () => replaceCredential(getInput("api-key").value));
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
  history.replaceState(null, "", location.pathname);
  replaceCredential("");
};
window.onhashchange = () => {
  if (storeLinkedCredential()) location.reload();
  else if (shownSearch) showView();
};

storeLinkedCredential();
if (sessionStorage.getItem(CREDENTIAL_ITEM)) showSearchPage();
else showSignIn();
