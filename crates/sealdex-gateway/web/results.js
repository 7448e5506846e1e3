// The search and its list of hits.

import { buildAddress, navigateTo, readView } from "./address.js";
import { buildDocumentPath, hasStatus, requestJson } from "./api.js";
import { renderTrace, setSearchProblem } from "./cluster.js";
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
 * @property {number | null} count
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
  const trace = !getElement("sidebar").hidden;
  const request = {
    query,
    sort: sort || undefined,
    limit: PAGE_SIZE,
    cursor: cursors.at(-1),
    explain: true,
    trace,
  };
  const startTime = performance.now();
  try {
    /** @type {SearchReply} */
    const reply = await requestJson("search", signal, request).catch((error) => {
      const isCountTooExpensive = hasStatus(error, 400) && /\bcount\b/.test(error.message);
      if (!isCountTooExpensive) throw error;
      return requestJson("search", signal, { ...request, count: false });
    });
    if (!reply.ids.length && !reply.cursor && cursors.length)
      return location.replace(buildAddress({ cursors: cursors.slice(0, -1) }));
    setSearchProblem("");
    setText("search-time", `${(performance.now() - startTime).toFixed(1)} ms`);
    renderSummary(reply, cursors);
    renderTrace(reply.trace ?? []);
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

/** @param {SearchReply} reply @param {string[]} cursors */
function renderSummary({ ids, count, cursor, unmatched_terms = [], hints = [] }, cursors) {
  setText(
    "result-count",
    count === null ? "Too many documents to count" : formatCount(count, "document"),
  );
  const explanation = unmatched_terms.length
    ? `Nothing that you can read matches ${unmatched_terms.join(", ")}.`
    : "No document matches the whole search.";
  const notes = hints.map((hint) => `Note: ${hint}.`);
  if (!ids.length) notes.push(cursor ? "No match so far. Choose Next to continue." : explanation);
  setText("result-hint", notes.join(" "));
  const offset = cursors.length * PAGE_SIZE;
  const range = `${formatNumber(offset + 1)}–${formatNumber(offset + ids.length)}`;
  setText(
    "page-range",
    count === null ? `Page ${cursors.length + 1}` : `${range} of ${formatNumber(count)}`,
  );
  getElement("paging").hidden = !ids.length && !cursor;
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
