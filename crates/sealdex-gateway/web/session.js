// The credential of this tab. Only a reload removes everything that a credential could read, so
// every change of the credential ends with one.

const CREDENTIAL_ITEM = "sealdex-api-key";
/** In `localStorage`, the time of the last sign-out in any tab. In `sessionStorage`, its value when
 * this tab signed in. Unlike a broadcast, it also reaches a tab that is restored later. */
const SIGN_OUT_TIME_ITEM = "sealdex-sign-out-time";
export const SIGN_IN_ERROR_ITEM = "sealdex-sign-in-error";
/** A listener that cancels this event must reload the page itself. */
export const EXPIRY_EVENT = "sealdex-expiry";

export const getCredential = () => sessionStorage.getItem(CREDENTIAL_ITEM) ?? "";
export const removeCredential = () => sessionStorage.removeItem(CREDENTIAL_ITEM);

/** @param {Storage} storage */
const getSignOutTime = (storage) => storage.getItem(SIGN_OUT_TIME_ITEM) ?? "";
export const recordSignOut = () => localStorage.setItem(SIGN_OUT_TIME_ITEM, String(Date.now()));
export const isSignOutPending = () =>
  Boolean(getCredential()) && getSignOutTime(localStorage) !== getSignOutTime(sessionStorage);

/** @param {string} credential */
export function storeCredential(credential) {
  sessionStorage.setItem(CREDENTIAL_ITEM, credential.trim());
  sessionStorage.setItem(SIGN_OUT_TIME_ITEM, getSignOutTime(localStorage));
}

/** Discards a credential that got status 401. */
export function expireCredential() {
  if (!getCredential()) return;
  removeCredential();
  sessionStorage.setItem(
    SIGN_IN_ERROR_ITEM,
    "Your sign-in has expired, or the API key is not valid.",
  );
  if (dispatchEvent(new Event(EXPIRY_EVENT, { cancelable: true }))) location.reload();
}
