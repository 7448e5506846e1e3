// Requests to the gateway, and their errors in words for a reader who does not operate it.

/**
 * @typedef {object} StoredDocument
 * @property {"empty" | "text" | "file"} kind
 * @property {string[]} keywords
 * @property {number} content_length
 * @property {number} word_count
 * @property {string} etag
 * @property {string | null} [file_name]
 * @property {string | null} [date]
 * @property {string | null} [warning]
 * @property {string[]} [from]
 * @property {string[]} [to]
 *
 * @typedef {object} DocumentText
 * @property {string[]} excerpt
 * @property {string[]} text
 * @property {boolean} from_index
 * @property {boolean} truncated
 */

export const CREDENTIAL_ITEM = "sealdex-api-key";
export const SIGN_IN_ERROR_ITEM = "sealdex-sign-in-error";

/** @type {Record<number, string>} */
const MESSAGES_BY_STATUS = {
  0: "Sealdex cannot be reached. Check your connection and try again.",
  403: "You do not have permission to do this.",
  404: "This document does not exist, or you do not have access to it.",
  412: "Someone else has just changed this document, so nothing was changed.",
  429: "Sealdex is busy. Try again in a moment.",
  503: "The archive is temporarily unavailable. Try again, and tell your administrator if this continues.",
};

export class RequestError extends Error {
  /** @param {number} status 0 if there was no response.
   * @param {{ error?: { code: string, message: string } } | null} [body] */
  constructor(status, body) {
    // The gateway's message for its own failure names servers, which helps only an operator.
    const explanation = status < 500 ? body?.error?.message : undefined;
    super(
      body?.error?.code === "outcome_unknown"
        ? "Sealdex could not confirm this change. Check whether it took effect before you repeat it."
        : (MESSAGES_BY_STATUS[status] ??
            explanation ??
            "Sealdex could not complete this. Tell your administrator."),
    );
    this.status = status;
  }
}

/** @param {unknown} error @param {number} status */
export const hasStatus = (error, status) =>
  error instanceof RequestError && error.status === status;

/** Reloads the page, so that nothing that the previous credential could read remains in it.
 * @param {string} credential */
export function replaceCredential(credential) {
  sessionStorage.setItem(CREDENTIAL_ITEM, credential.trim());
  location.reload();
}

const getAuthorization = () => `Bearer ${sessionStorage.getItem(CREDENTIAL_ITEM)}`;

/** A browser would resolve the IDs "." and ".." as path segments.
 * @param {string} id */
export const buildDocumentPath = (id, suffix = "") =>
  [".", ".."].includes(id)
    ? `documents/-${suffix}?id=${id}`
    : `documents/${encodeURIComponent(id)}${suffix}`;

/** @param {string} path @param {RequestInit} options */
export async function sendRequest(path, options = {}) {
  const headers = new Headers({ Authorization: getAuthorization() });
  if (options.body) headers.set("Content-Type", "application/json");
  const response = await fetch(`v1/${path}`, { ...options, headers, cache: "no-store" }).catch(
    () => {
      throw new RequestError(0);
    },
  );
  if (response.ok) return response;
  if (response.status === 401) {
    sessionStorage.setItem(
      SIGN_IN_ERROR_ITEM,
      "Your sign-in has expired, or the API key is not valid.",
    );
    replaceCredential("");
  }
  throw new RequestError(response.status, await response.json().catch(() => null));
}

/** Sends `body` by POST, or GET without one.
 * @param {string} path @param {AbortSignal} [signal] @param {object} [body] */
export async function requestJson(path, signal, body) {
  const options = body ? { method: "POST", body: JSON.stringify(body), signal } : { signal };
  return (await sendRequest(path, options)).json();
}

/** Uses XMLHttpRequest, because `fetch` does not report the progress of an upload.
 * @param {string} id @param {FormData} form @param {string | undefined} replacedEtag
 * @param {(fraction: number) => void} onProgress @returns {Promise<void>} */
export const putFile = (id, form, replacedEtag, onProgress) =>
  new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("PUT", `v1/${buildDocumentPath(id)}`);
    request.responseType = "json";
    request.setRequestHeader("Authorization", getAuthorization());
    request.setRequestHeader(replacedEtag ? "If-Match" : "If-None-Match", replacedEtag ?? "*");
    request.upload.onprogress = (event) => onProgress(event.loaded / event.total);
    request.onloadend = () =>
      request.status === 200
        ? resolve()
        : reject(new RequestError(request.status, request.response));
    request.send(form);
  });
