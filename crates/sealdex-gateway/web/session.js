// The credential of this tab. Only a reload removes everything that a credential could read, so
// every change of the credential ends with one.

import { generateId, sleep } from "./dom.js";

const CREDENTIAL_ITEM = "sealdex-api-key";
/** In `localStorage`, the time of the last sign-out in any tab. In `sessionStorage`, its value when
 * this tab was opened or signed in. Unlike a broadcast, it also reaches a tab that is restored later. */
const SIGN_OUT_TIME_ITEM = "sealdex-sign-out-time";
/** In `localStorage`, from a sign-out until the gateway confirms it or someone signs in. */
const UNCONFIRMED_SIGN_OUT_ITEM = "sealdex-unconfirmed-sign-out";
/** In `localStorage`, from a sign-in until a sign-out. The provider's session outlasts a token. */
const PROVIDER_SESSION_ITEM = "sealdex-provider-session";
/** Makes the next sign-in ask for a login. The gateway sets it too, and removes it after one. */
const SIGNED_OUT_COOKIE = "sealdex-signed-out=1; Path=/; Max-Age=31536000; SameSite=Lax";
export const SIGN_IN_ERROR_ITEM = "sealdex-sign-in-error";
/** A listener that cancels this event must reload the page itself, or call `reloadAfterExpiry`. */
export const EXPIRY_EVENT = "sealdex-expiry";
/** Names the channel on which this page hands its credential to the tabs that its links open. */
export const TAB_ID = generateId();
const HANDOVER_TIMEOUT_MS = 2000;

export const getCredential = () => sessionStorage.getItem(CREDENTIAL_ITEM) ?? "";
export const hasProviderSession = () => Boolean(localStorage.getItem(PROVIDER_SESSION_ITEM));
export const recordProviderSession = () => localStorage.setItem(PROVIDER_SESSION_ITEM, "1");

/** @param {Storage} storage */
const getSignOutTime = (storage) => storage.getItem(SIGN_OUT_TIME_ITEM) ?? "";
const copySignOutTime = () =>
  sessionStorage.setItem(SIGN_OUT_TIME_ITEM, getSignOutTime(localStorage));
/** Also without a credential, because a tab keeps its views and an upload's report after an expiry. */
export const isSignOutPending = () =>
  getSignOutTime(localStorage) !== getSignOutTime(sessionStorage);

/** Removes the credential and the views of this tab. */
export function clearSession() {
  sessionStorage.clear();
  copySignOutTime();
}

export const isSignOutUnconfirmed = () => Boolean(localStorage.getItem(UNCONFIRMED_SIGN_OUT_ITEM));
export const clearUnconfirmedSignOut = () => localStorage.removeItem(UNCONFIRMED_SIGN_OUT_ITEM);

/** Does what needs no connection, because the gateway may be unreachable. */
export function recordSignOut() {
  document.cookie =
    location.protocol === "http:" ? SIGNED_OUT_COOKIE : `__Host-${SIGNED_OUT_COOKIE}; Secure`;
  localStorage.removeItem(PROVIDER_SESSION_ITEM);
  localStorage.setItem(UNCONFIRMED_SIGN_OUT_ITEM, "1");
  localStorage.setItem(SIGN_OUT_TIME_ITEM, String(Date.now()));
}

/** @param {string} credential */
export function storeCredential(credential) {
  // A repeat of the sign-out would now revoke this credential.
  clearUnconfirmedSignOut();
  sessionStorage.setItem(CREDENTIAL_ITEM, credential.trim());
  copySignOutTime();
}

/** @param {string} tabId */
const openHandoverChannel = (tabId) => new BroadcastChannel(`sealdex-tab-${tabId}`);

/** Takes the credential of the page with `tabId`, if that is still open in this browser. A sign-out
 * meanwhile stays pending. @param {string} tabId */
export async function requestCredential(tabId) {
  const channel = openHandoverChannel(tabId);
  const reply = new Promise((resolve) => (channel.onmessage = ({ data }) => data && resolve(data)));
  channel.postMessage(null);
  const handover = await Promise.race([reply, sleep(HANDOVER_TIMEOUT_MS)]);
  channel.close();
  if (handover?.credential) sessionStorage.setItem(CREDENTIAL_ITEM, handover.credential);
}

/** Discards a credential that got status 401. */
export function expireCredential() {
  if (!getCredential()) return;
  sessionStorage.removeItem(CREDENTIAL_ITEM);
  sessionStorage.setItem(
    SIGN_IN_ERROR_ITEM,
    "Your sign-in has expired, or the API key is not valid.",
  );
  reloadAfterExpiry();
}

/** Reloads the page, unless a listener of `EXPIRY_EVENT` has work that this would end. */
export function reloadAfterExpiry() {
  if (dispatchEvent(new Event(EXPIRY_EVENT, { cancelable: true }))) location.reload();
}

const handoverChannel = openHandoverChannel(TAB_ID);
handoverChannel.onmessage = () =>
  handoverChannel.postMessage({ credential: isSignOutPending() ? "" : getCredential() });
if (sessionStorage.getItem(SIGN_OUT_TIME_ITEM) === null) copySignOutTime();
