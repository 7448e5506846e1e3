// Requests to the gateway, and their errors in words for a reader who does not operate it.

import { createElement, generateId, sleep } from "./dom.js";
import { expireCredential, getCredential } from "./session.js";
import { startWatchdog } from "./watchdog.js";

/**
 * @typedef {object} StoredDocument
 * @property {"empty" | "text" | "file"} kind
 * @property {string[]} keywords
 * @property {number} content_length
 * @property {number} word_count
 * @property {string} etag
 * @property {string | null} [file_name]
 * @property {string | null} [date]
 * @property {string} [utc_date]
 * @property {string | null} [warning]
 * @property {string} [container_id]
 * @property {string} [family_id]
 * @property {"expanding" | "complete" | "content_deleted"} [container]
 * @property {string[]} [from]
 * @property {string[]} [to]
 *
 * @typedef {object} DocumentText
 * @property {string[]} excerpt
 * @property {string[]} text
 * @property {boolean} from_index
 * @property {boolean} truncated
 */

const RETRY_DELAYS_MS = [500, 1500, 3000];
/** No reply, an internal error or a timeout: the update may have been applied. */
const AMBIGUOUS_STATUSES = [0, 500, 502, 504];
/** Temporary refusals, which are retried like ambiguous errors. */
const RETRIED_STATUSES = [428, 429, 503];
/** Lets a gateway refuse an attempt if it may have forgotten an earlier one that applied. The
 * replies to the page's polls of its identity keep the index recent. */
const LOG_INDEX_HEADER = "Sealdex-Log-Index";
let logIndex = "0";
export const getLogIndex = () => logIndex;

/** @type {Record<number, string>} */
const MESSAGES_BY_STATUS = {
  0: "Sealdex cannot be reached. Check your connection and try again.",
  401: "Your sign-in has expired.",
  404: "This document does not exist, or you do not have access to it.",
  412: "Someone else has just changed this document, so nothing was changed.",
  429: "Sealdex is busy. Try again in a moment.",
  503: "The archive is temporarily unavailable. Try again, and tell your administrator if this continues.",
};

export class RequestError extends Error {
  /** @param {number} status 0 if there was no response.
   * @param {{ error?: { code: string, message: string, cause?: string } } | null} [body] */
  constructor(status, body) {
    // The gateway's message for its own failure names servers, which helps only an operator.
    const explanation = status < 500 ? body?.error?.message : undefined;
    super(
      status === 403
        ? `You do not have permission to do this${explanation ? `: ${explanation}` : ""}.`
        : (MESSAGES_BY_STATUS[status] ??
            explanation ??
            `Sealdex could not complete this (status ${status}). Tell your administrator.`),
    );
    this.status = status;
    this.awaitsMigration = body?.error?.cause === "migration";
    // A proxy's own 5xx says nothing about what the gateway did.
    this.isAmbiguous = AMBIGUOUS_STATUSES.includes(status) || (status >= 500 && !body?.error?.code);
  }
}

export class UnknownOutcomeError extends Error {
  constructor() {
    super(
      "Sealdex could not confirm this change. Check whether it took effect before you repeat it.",
    );
  }
}

/** @param {unknown} error @param {number} status */
export const hasStatus = (error, status) =>
  error instanceof RequestError && error.status === status;

/** A browser or a proxy may resolve some IDs as path segments, and so select another document.
 * @param {string} id */
export const buildDocumentPath = (id, suffix = "") =>
  /^\.\.?$|[/\\;]/.test(id)
    ? `documents/-${suffix}?id=${encodeURIComponent(id)}`
    : `documents/${encodeURIComponent(id)}${suffix}`;

/** Returns a copy of `response` whose body has arrived. Calls `onTimeout` if the gateway stops
 * responding before that. @param {Response} response @param {() => void} onTimeout */
async function bufferResponse(response, onTimeout) {
  const reader = response.body?.getReader();
  const chunks = [];
  while (reader) {
    const { done, value } = await reader.read().finally(startWatchdog(onTimeout));
    if (done) break;
    chunks.push(value);
  }
  return new Response(chunks.length ? new Blob(chunks) : null, response);
}

/** @param {string} path @param {RequestInit & { headers?: Record<string, string> }} options
 * @returns {Promise<Response>} */
export async function sendRequest(path, options = {}, hasRefreshedIndex = false) {
  const headers = new Headers({ Authorization: `Bearer ${getCredential()}`, ...options.headers });
  const hasOwnIndex = headers.has(LOG_INDEX_HEADER);
  if (!hasOwnIndex) headers.set(LOG_INDEX_HEADER, logIndex);
  if (options.body) headers.set("Content-Type", "application/json");
  const timeout = new AbortController();
  const signal = AbortSignal.any([timeout.signal, ...(options.signal ? [options.signal] : [])]);
  const abortRequest = () => timeout.abort();
  const response = await fetch(`v1/${path}`, { ...options, headers, signal, cache: "no-store" })
    .finally(startWatchdog(abortRequest))
    .then((reply) => bufferResponse(reply, abortRequest))
    .catch(() => Promise.reject(new RequestError(0)));
  logIndex = response.headers.get(LOG_INDEX_HEADER) ?? logIndex;
  if (response.ok) return response;
  if (response.status === 428 && !hasOwnIndex && !hasRefreshedIndex)
    return sendRequest(path, options, true);
  if (response.status === 401) expireCredential();
  throw new RequestError(response.status, await response.json().catch(() => null));
}

/** Sends `body` by POST, or GET without one.
 * @param {string} path @param {AbortSignal} [signal] @param {object} [body] */
export async function requestJson(path, signal, body) {
  const options = body ? { method: "POST", body: JSON.stringify(body), signal } : { signal };
  return (await sendRequest(path, options)).json();
}

/** Downloads the body of `response`. @param {Response} response @param {string} fileName */
export async function saveResponse(response, fileName) {
  const content = await response.blob().catch(() => Promise.reject(new RequestError(0)));
  // With its own media type, an HTML document could run in this page's origin.
  const blob = new Blob([content], { type: "application/octet-stream" });
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Returns the metadata of `id`, and whether the caller may write it. If so, `hold` is null or the
 * name of a hold that covers it, which is empty for a restricted caller.
 * @param {string} id @param {AbortSignal} [signal]
 * @returns {Promise<StoredDocument & { isWritable: boolean, hold: string | null }>} */
export async function fetchDocument(id, signal) {
  const response = await sendRequest(buildDocumentPath(id), { signal });
  // Without the header, the gateway still refuses what is forbidden.
  const isWritable = response.headers.get("Allow")?.includes("DELETE") ?? true;
  const hold = response.headers.get("Sealdex-Hold");
  return { ...(await response.json()), isWritable, hold: hold && decodeURIComponent(hold) };
}

/** Calls `sendAttempt` with one `Idempotency-Key` until it succeeds or is refused. An error says
 * nothing about an earlier attempt, so after an ambiguous one it throws `UnknownOutcomeError`.
 * No retry starts after `timeoutMs`.
 * @template T @param {(headers: Record<string, string>) => Promise<T>} sendAttempt */
export async function retryUpdate(sendAttempt, timeoutMs = Infinity) {
  const deadline = performance.now() + timeoutMs;
  const headers = { "Idempotency-Key": generateId(), [LOG_INDEX_HEADER]: logIndex };
  let mayHaveApplied = false;
  for (let retryCount = 0; ; await sleep(RETRY_DELAYS_MS[retryCount++])) {
    // With a later index, an attempt that the cluster has forgotten would apply again.
    if (!mayHaveApplied) headers[LOG_INDEX_HEADER] = logIndex;
    try {
      return await sendAttempt(headers);
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      mayHaveApplied ||= error.isAmbiguous;
      const isRetried = error.isAmbiguous || RETRIED_STATUSES.includes(error.status);
      const isExpired = mayHaveApplied && error.status === 428;
      const isLast = retryCount === RETRY_DELAYS_MS.length || performance.now() > deadline;
      if (!isRetried || isExpired || isLast)
        throw mayHaveApplied ? new UnknownOutcomeError() : error;
    }
  }
}

/** Uses XMLHttpRequest, because `fetch` does not report the progress of an upload.
 * @param {string} id @param {FormData} form @param {Record<string, string>} headers
 * @param {(fraction: number) => void} onProgress
 * @returns {Promise<{ warning?: string | null, member_count?: number } | null>} */
export const putFile = (id, form, headers, onProgress) =>
  new Promise((resolve, reject) => {
    if (!getCredential()) throw new RequestError(401);
    const request = new XMLHttpRequest();
    request.open("PUT", `v1/${buildDocumentPath(id)}`);
    request.responseType = "json";
    request.setRequestHeader("Authorization", `Bearer ${getCredential()}`);
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    let stopWatchdog = startWatchdog(() => request.abort());
    request.upload.onprogress = (event) => {
      // A large upload can delay the probe on a slow connection.
      stopWatchdog();
      stopWatchdog = startWatchdog(() => request.abort());
      onProgress(event.loaded / event.total);
    };
    request.onloadend = () => {
      stopWatchdog();
      logIndex = request.getResponseHeader(LOG_INDEX_HEADER) ?? logIndex;
      if (request.status === 200) return resolve(request.response);
      if (request.status === 401) expireCredential();
      reject(new RequestError(request.status, request.response));
    };
    request.send(form);
  });
