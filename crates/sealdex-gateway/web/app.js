// The search page. Text from users and documents enters the DOM only as text nodes.

const PAGE_SIZE = 12;
const STATUS_INTERVAL_MS = 3000;
const MAX_PREVIEW_BYTES = 2 << 20;
const MAX_LIST_ITEMS = 200;
const API_KEY_ITEM = "sealdex-api-key";

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);
const formatNumber = (number) => number.toLocaleString("en-US");
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Requests

// A browser would resolve the IDs "." and ".." as path segments.
const buildDocumentPath = (id, suffix = "") =>
  [".", ".."].includes(id)
    ? `documents/-${suffix}?id=${id}`
    : `documents/${encodeURIComponent(id)}${suffix}`;
const requestJson = async (path, options) => (await sendRequest(path, options)).json();

async function sendRequest(path, options = {}) {
  const headers = {
    Authorization: `Bearer ${sessionStorage.getItem(API_KEY_ITEM)}`,
    ...options.headers,
  };
  if (typeof options.body === "string") headers["Content-Type"] = "application/json";
  const response = await fetch(`v1/${path}`, { ...options, headers, cache: "no-store" }).catch(
    () => {
      throw new Error("The gateway did not answer.");
    },
  );
  if (response.ok) return response;
  if (response.status === 401) showSignIn("The API key is not valid, or was revoked.");
  const body = await response.json().catch(() => ({}));
  const error = new Error(body.error?.message ?? `HTTP status ${response.status}`);
  throw Object.assign(error, { status: response.status });
}

const controllers = new Map();

/** Runs `action` and shows its failure in `errorId`. Aborts the previous action of that ID. */
async function runAction(errorId, action) {
  controllers.get(errorId)?.abort();
  const controller = new AbortController();
  controllers.set(errorId, controller);
  setText(errorId, "");
  try {
    await action(controller.signal);
  } catch (error) {
    if (!controller.signal.aborted) setText(errorId, error.message);
  }
}

// Sign-in

function setSignedIn(isSignedIn) {
  getElement("sign-in").hidden = isSignedIn;
  for (const element of document.querySelectorAll("[data-signed-in]")) element.hidden = !isSignedIn;
  getElement(isSignedIn ? "query" : "api-key").focus();
}

function showSignIn(message) {
  sessionStorage.removeItem(API_KEY_ITEM);
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  setText("sign-in-error", message);
  setSignedIn(false);
}

/** Reloads the page, so that nothing that the previous key could read remains in it. */
function replaceApiKey(apiKey) {
  sessionStorage.setItem(API_KEY_ITEM, apiKey.trim());
  location.reload();
}

/** Removes `#key=...` from the address and returns the key. Browsers do not send fragments. */
function takeLinkedApiKey() {
  const apiKey = new URLSearchParams(location.hash.slice(1)).get("key");
  history.replaceState(null, "", location.pathname);
  return apiKey;
}

// Search

/** Shows one page. `cursors` has the cursor of each page after the first, up to this one. */
function searchDocuments(query, cursors = []) {
  refreshResults = () => searchDocuments(query, cursors);
  return runAction("search-error", async (signal) => {
    const request = { query, limit: PAGE_SIZE, cursor: cursors.at(-1) };
    const sendSearch = (trace) =>
      requestJson("search", {
        method: "POST",
        body: JSON.stringify({ ...request, trace }),
        signal,
      });
    const startTime = performance.now();
    try {
      const reply = await sendSearch(!getElement("sidebar").hidden).catch((error) => {
        // A restricted key may not see the trace.
        if (error.status === 403) return sendSearch(false);
        throw error;
      });
      if (!reply.ids.length && cursors.length) return searchDocuments(query, cursors.slice(0, -1));
      setText("search-time", `${(performance.now() - startTime).toFixed(1)} ms`);
      renderResults(reply, query, cursors);
      renderTrace(reply.trace ?? []);
    } catch (error) {
      if (!signal.aborted) clearResults();
      throw error;
    }
  });
}

let refreshResults = () => {};

function clearResults() {
  for (const id of ["search-time", "result-hint", "results", "trace-summary", "trace"])
    setText(id, "");
  setText("result-count", "The search failed");
  getElement("paging").hidden = true;
}

function renderResults({ ids, count, cursor }, query, cursors) {
  setText("result-count", formatCount(count, "document"));
  setText(
    "result-hint",
    count ? "" : "No document matches. Keywords match whole words, not parts of words or phrases.",
  );
  const createRow = (id) =>
    createElement("li", {}, createElement("button", { onclick: () => openDocument(id) }, id));
  getElement("results").replaceChildren(...ids.map(createRow));
  const offset = cursors.length * PAGE_SIZE;
  setText(
    "page-range",
    `${formatNumber(offset + 1)}–${formatNumber(offset + ids.length)} of ${formatNumber(count)}`,
  );
  getElement("paging").hidden = !count;
  Object.assign(getElement("previous-page"), {
    disabled: !cursors.length,
    onclick: () => searchDocuments(query, cursors.slice(0, -1)),
  });
  Object.assign(getElement("next-page"), {
    disabled: !cursor,
    onclick: () => searchDocuments(query, [...cursors, cursor]),
  });
}

function renderTrace(messages) {
  const countDistinct = (field) =>
    formatCount(new Set(messages.map((message) => message[field])).size, field);
  const sumBytes = (field) =>
    formatBytes(messages.reduce((sum, message) => sum + message[field], 0));
  const summary = messages.length
    ? `${countDistinct("server")} received ${sumBytes("request_bytes")} and returned ` +
      `${sumBytes("reply_bytes")} in ${countDistinct("round")}. They saw which encrypted entries ` +
      "were read, but no keyword, ID or content."
    : "No server received a token. The gateway searches the newest updates itself.";
  setText("trace-summary", summary);
  const createLine = (arrow, bytes, preview) =>
    createElement("code", {}, `${arrow} ${formatBytes(bytes).padEnd(9)} ${preview}`);
  const createRow = (message) =>
    createElement(
      "li",
      {},
      `Round ${message.round} · server ${message.server} · segment ${message.segment.slice(0, 8)}`,
      createLine("→", message.request_bytes, message.request_preview),
      createLine("←", message.reply_bytes, message.reply_preview),
    );
  getElement("trace").replaceChildren(...createListItems(messages, createRow));
}

function createListItems(values, createItem) {
  const items = values.slice(0, MAX_LIST_ITEMS).map(createItem);
  const omittedCount = values.length - items.length;
  if (omittedCount) items.push(createElement("li", {}, `${formatNumber(omittedCount)} more`));
  return items;
}

// Documents

function openDocument(id) {
  setText("document-id", id);
  for (const part of ["summary", "keywords", "content"]) setText(`document-${part}`, "");
  getElement("download").disabled = true;
  getElement("delete").onclick = () => deleteDocument(id);
  getElement("document").showModal();
  return runAction("document-error", async (signal) => {
    const path = buildDocumentPath(id);
    const stored = await requestJson(path, { signal });
    const mediaType = stored.media_type ?? "text/plain";
    const details = [
      mediaType,
      formatBytes(stored.content_length),
      formatCount(stored.word_count, "indexed word"),
    ];
    setText("document-summary", stored.kind === "empty" ? "Keywords only" : details.join(" · "));
    const chips = createListItems(stored.keywords, (keyword) => createElement("li", {}, keyword));
    getElement("document-keywords").replaceChildren(...chips);
    Object.assign(getElement("download"), {
      disabled: stored.kind === "empty",
      onclick: () => downloadDocument(id, stored.file_name || id),
    });
    const isPreviewable = stored.content_length > 0 && stored.content_length <= MAX_PREVIEW_BYTES;
    if (isPreviewable && /^(text|message)\//.test(mediaType)) {
      const response = await sendRequest(`${path}/content`, { signal });
      setText("document-content", decodePreview(await response.arrayBuffer()));
    }
  });
}

function decodePreview(bytes) {
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return "Only UTF-8 text is previewed. Download the file to read it.";
  }
}

function downloadDocument(id, fileName) {
  return runAction("document-error", async () => {
    const response = await sendRequest(buildDocumentPath(id, "/content"));
    // With its own media type, an HTML document could run in this page's origin.
    const blob = new Blob([await response.blob()], { type: "application/octet-stream" });
    const href = URL.createObjectURL(blob);
    createElement("a", { href, download: fileName }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  });
}

function deleteDocument(id) {
  if (!confirm(`Delete ${id}? This cannot be undone.`)) return;
  runAction("document-error", async (signal) => {
    await sendRequest(buildDocumentPath(id), { method: "DELETE" });
    if (!signal.aborted) getElement("document").close();
    refreshResults();
  });
}

async function uploadFiles() {
  const keywords = getElement("upload-keywords")
    .value.split(",")
    .map((keyword) => keyword.trim());
  const prefix = getElement("upload-prefix").value.trim();
  getElement("start-upload").disabled = true;
  setText("upload-report", "");
  for (const file of [...getElement("upload-files").files]) {
    const id = prefix + file.name;
    const row = getElement("upload-report").appendChild(
      createElement("li", {}, `${id}: uploading…`),
    );
    const { className, message } = await uploadFile(id, file, keywords.filter(Boolean)).catch(
      (error) => ({ className: "error", message: error.message }),
    );
    Object.assign(row, { className, textContent: `${id}: ${message}` });
  }
  getElement("start-upload").disabled = false;
  refreshResults();
}

async function uploadFile(id, file, keywords) {
  const path = buildDocumentPath(id);
  const existing = await requestJson(path).catch((error) => {
    if (error.status !== 404) throw error;
  });
  const storedKeywords = existing?.keywords ?? [];
  const question =
    `${id} exists, with the labels ${storedKeywords.join(", ") || "(none)"}. ` +
    "Replace its content? It keeps those labels.";
  if (existing && !confirm(question)) return { className: "warning", message: "skipped" };
  const body = new FormData();
  for (const keyword of [...storedKeywords, ...keywords]) body.append("keyword", keyword);
  body.append("file", file);
  const headers = existing ? { "If-Match": existing.etag } : { "If-None-Match": "*" };
  const reply = await requestJson(path, { method: "PUT", body, headers });
  if (reply.warning) return { className: "warning", message: `saved, but ${reply.warning}` };
  return { className: "", message: `saved with ${formatCount(reply.word_count, "word")}` };
}

// Cluster health

function setHealth(label, severity) {
  Object.assign(getElement("health"), { textContent: label, className: `badge ${severity}` });
}

function renderStatus(status) {
  const repairCount = status.repairs.segments + status.repairs.objects;
  if (status.leader === null) setHealth("No leader", "error");
  else if (status.servers.some((server) => !server.reachable)) setHealth("Degraded", "warning");
  else if (repairCount) setHealth("Repairing", "warning");
  else setHealth("Healthy", "");
  const createChip = ({ number, reachable, address, state }) => {
    const suffix = !reachable ? " down" : number === status.leader ? " leader" : "";
    const title = `Server ${number} at ${address}: ${state}`;
    return createElement(
      "li",
      { title, className: reachable ? "" : "error" },
      `#${number}${suffix}`,
    );
  };
  getElement("servers").replaceChildren(...status.servers.map(createChip));
  const statistics = [
    ["Documents", formatNumber(status.document_count)],
    ["Keyword pairs", formatNumber(status.pair_count)],
    ["Can lose", formatCount(status.tolerated_server_losses, "server")],
    ["Segments", formatNumber(status.segment_count)],
    ["Encrypted index", formatBytes(status.index_bytes)],
    ["Pending repairs", formatNumber(repairCount)],
  ];
  const createEntry = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  getElement("statistics").replaceChildren(...statistics.map(createEntry));
  setText("status-error", "");
}

async function pollStatus() {
  while (sessionStorage.getItem(API_KEY_ITEM) && !getElement("sidebar").hidden) {
    try {
      if (!document.hidden) renderStatus(await requestJson("status"));
    } catch (error) {
      // A restricted key may not see the status.
      getElement("sidebar").hidden = error.status === 403;
      setHealth("Unavailable", "error");
      setText("status-error", error.message);
      for (const id of ["servers", "statistics"]) setText(id, "");
    }
    await new Promise((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS));
  }
}

// Start

function handleSubmit(id, action) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    action();
  };
}

handleSubmit("sign-in", () => replaceApiKey(getElement("api-key").value));
handleSubmit("search-form", () => searchDocuments(getElement("query").value));
handleSubmit("upload-form", uploadFiles);
getElement("sign-out").onclick = () => replaceApiKey("");
getElement("show-upload").onclick = () => getElement("upload").showModal();
getElement("close-upload").onclick = () => getElement("upload").close();
window.onhashchange = () => location.reload();

const linkedApiKey = takeLinkedApiKey();
if (linkedApiKey) sessionStorage.setItem(API_KEY_ITEM, linkedApiKey);
setSignedIn(Boolean(sessionStorage.getItem(API_KEY_ITEM)));
pollStatus();
