// The search and its list of hits.

import { buildAddress, navigateTo, readView } from "./address.js";
import { buildDocumentPath, hasStatus, requestJson } from "./api.js";
import { hideSidebarIfForbidden, renderTrace, setSearchProblem } from "./cluster.js";
import {
  createChips,
  createElement,
  createMarkedText,
  describeError,
  formatCount,
  formatDate,
  formatNumber,
  getElement,
  getInput,
  runAction,
  setText,
} from "./dom.js";

/**
 * @typedef {object} SearchReply
 * @property {string[]} ids
 * @property {string | null} cursor
 * @property {string[]} [unmatched_terms]
 * @property {string[]} [hints]
 * @property {import("./cluster.js").TraceMessage[]} [trace]
 */

const PAGE_SIZE = 12;
const CONCURRENT_HIT_LOADS = 3;
const SLOW_SEARCH_MS = 2000;

/** Shows the search in the address. */
export function searchDocuments() {
  const view = readView();
  const hadFocus =
    getElement("result-card").contains(document.activeElement) &&
    document.activeElement?.id !== "sort";
  getInput("query").value = view.query;
  getInput("sort").value = view.sort;
  for (const id of ["search-time", "results"]) setText(id, "");
  getElement("paging").hidden = true;
  setText("result-count", view.query ? "Searching…" : "Results");
  setText(
    "result-hint",
    view.query ? "" : "Type words or labels to search the encrypted documents.",
  );
  renderTrace(null);
  setSearchProblem("");
  if (hadFocus) getElement("result-count").focus();
  return runAction("search-error", (signal) => view.query && runSearch(view, signal));
}

/** @param {import("./address.js").View} view @param {AbortSignal} signal */
async function runSearch({ query, sort, cursors }, signal) {
  const timer = setTimeout(() => {
    setText(
      "result-hint",
      "This is taking longer than usual. Sealdex waits for a complete answer, so that no document is missed.",
    );
    setSearchProblem("Search waiting");
  }, SLOW_SEARCH_MS);
  const startTime = performance.now();
  try {
    const reply = await fetchPage(
      { query, sort: sort || undefined, cursor: cursors.at(-1) },
      signal,
    );
    if (!reply.ids.length && cursors.length)
      return location.replace(buildAddress({ cursors: cursors.slice(0, -1) }));
    setSearchProblem("");
    setText("search-time", `${(performance.now() - startTime).toFixed(1)} ms`);
    renderSummary(reply, cursors);
    renderTrace(reply.trace ?? []);
    showCount(reply, query, cursors.length, signal);
    renderHits(reply.ids, query, signal);
  } catch (error) {
    if (signal.aborted) return;
    setText("result-count", "The search failed");
    setText("result-hint", "");
    setSearchProblem(hasStatus(error, 400) ? "" : "Search failed");
    throw error;
  } finally {
    clearTimeout(timer);
  }
}

/** Fetches one page of hits without a count.
 * @param {{ query: string, sort?: string, cursor?: string }} search @param {AbortSignal} signal
 * @returns {Promise<SearchReply>} */
async function fetchPage(search, signal) {
  const request = { ...search, limit: PAGE_SIZE, count: false, explain: true };
  const trace = !getElement("sidebar").hidden;
  return requestJson("search", signal, { ...request, trace }).catch((error) => {
    if (!trace || !hideSidebarIfForbidden(error)) throw error;
    return requestJson("search", signal, request);
  });
}

/** Shows the total, which takes a second request unless `reply` is the only page.
 * @param {SearchReply} reply @param {string} query @param {number} pageIndex
 * @param {AbortSignal} signal */
async function showCount({ ids, cursor }, query, pageIndex, signal) {
  const offset = pageIndex * PAGE_SIZE;
  const range = `${formatNumber(offset + 1)}–${formatNumber(offset + ids.length)}`;
  setText("result-count", "Counting…");
  setText("page-range", range);
  try {
    /** @type {number} */
    const count =
      cursor || pageIndex
        ? (await requestJson("search", signal, { query, limit: 0 })).count
        : ids.length;
    setText("result-count", formatCount(count, "document"));
    setText("page-range", `${range} of ${formatNumber(count)}`);
  } catch (error) {
    if (signal.aborted) return;
    setText(
      "result-count",
      hasStatus(error, 400) ? "Too many documents to count" : "The count is unavailable",
    );
  }
}

/** @param {SearchReply} reply @param {string[]} cursors */
function renderSummary({ ids, cursor, unmatched_terms = [], hints = [] }, cursors) {
  const explanation = unmatched_terms.length
    ? `Nothing that you can read matches ${unmatched_terms.join(", ")}.`
    : "No document matches the whole search.";
  const notes = hints.map((hint) => `Note: ${hint}.`);
  if (!ids.length) notes.push(explanation);
  setText("result-hint", notes.join(" "));
  getElement("paging").hidden = !ids.length;
  Object.assign(getElement("previous-page"), {
    disabled: !cursors.length,
    onclick: () => navigateTo({ cursors: cursors.slice(0, -1) }),
  });
  Object.assign(getElement("next-page"), {
    disabled: !cursor,
    onclick: () => navigateTo({ cursors: [...cursors, cursor ?? ""] }),
  });
}

/** Lists the IDs at once, and then fills in each hit.
 * @param {string[]} ids @param {string} query @param {AbortSignal} signal */
function renderHits(ids, query, signal) {
  const loaders = ids.map((id) => appendHit(id, query, signal)).values();
  const runLoaders = async () => {
    for (const loadHit of loaders) {
      await loadHit();
      revealFocusedHit();
    }
  };
  for (let index = 0; index < CONCURRENT_HIT_LOADS; index++) runLoaders();
}

/** Scrolls to the hit with the keyboard focus, which the hits above push down as they load. */
export function revealFocusedHit() {
  getElement("results").querySelector(":focus-visible")?.scrollIntoView({ block: "nearest" });
}

/** Returns the function that loads the hit's details.
 * @param {string} id @param {string} query @param {AbortSignal} signal */
function appendHit(id, query, signal) {
  const link = createElement(
    "a",
    { href: buildAddress({ documentId: id }), className: "grow" },
    id,
  );
  const date = createElement("time", { className: "muted" });
  const origin = createElement("p", { className: "muted" });
  const excerpt = createElement("div", { className: "excerpt", dir: "auto" });
  const labels = createElement("ul", { className: "chips" });
  getElement("results").append(
    createElement(
      "li",
      {},
      createElement("div", { className: "row" }, link, date),
      origin,
      excerpt,
      labels,
    ),
  );
  return async () => {
    try {
      /** @type {import("./api.js").StoredDocument} */
      const stored = await requestJson(buildDocumentPath(id), signal);
      link.textContent = stored.file_name || id;
      date.textContent = formatDate(stored.date);
      origin.textContent = [link.textContent !== id && id, stored.from?.[0]]
        .filter(Boolean)
        .join(" · ");
      labels.append(...createChips(stored.keywords));
      if (stored.warning)
        labels.append(
          createElement(
            "li",
            { className: "warning", title: stored.warning },
            "Not fully searchable",
          ),
        );
      if (stored.kind === "empty") return excerpt.remove();
      /** @type {import("./api.js").DocumentText} */
      const text = await requestJson(buildDocumentPath(id, "/text"), signal, {
        query,
        excerpt_only: true,
      });
      excerpt.append(createMarkedText(text.excerpt));
    } catch (error) {
      excerpt.append(
        createElement("span", { className: "muted" }, `No excerpt. ${describeError(error)}`),
      );
    }
  };
}
