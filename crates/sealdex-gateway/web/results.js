// The search and its list of hits.

import { navigateTo, readView, setLinkTarget } from "./address.js";
import { buildDocumentPath, getLogIndex, hasStatus, requestJson } from "./api.js";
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
 * @property {number} count Absent if the request had `count: false`.
 * @property {string | null} cursor
 * @property {string[]} [unmatched_terms]
 * @property {string[]} [hints]
 * @property {import("./cluster.js").TraceMessage[]} [trace]
 */

const PAGE_SIZE = 12;
const CONCURRENT_HIT_LOADS = 3;
const SLOW_SEARCH_MS = 2000;
/** A count is repeated only after this many times its duration, which bounds the load of a tab. */
const RECOUNT_DELAY_FACTOR = 30;

/** The number of matches of the displayed search, once it is known. @type {number | undefined} */
let matchCount;

/** Repeats the count of the displayed search, if it has other pages. @type {(() => Promise<void>) | null} */
let repeatCount = null;
let nextCountTime = 0;
let countedLogIndex = "";

/** @type {string[]} */
let hitIds = [];
export const listHitIds = () => hitIds;

/** Shows the search of the current view. */
export function searchDocuments() {
  getInput("query").value = readView().query;
  return refreshResults();
}

/** Repeats the search of the current view, and keeps what the user has typed since. */
export function refreshResults() {
  const view = readView();
  const hadFocus =
    getElement("result-card").contains(document.activeElement) &&
    document.activeElement?.id !== "sort";
  getInput("sort").value = view.sort;
  for (const id of ["search-time", "results"]) setText(id, "");
  getElement("paging").hidden = true;
  matchCount = undefined;
  repeatCount = null;
  nextCountTime = 0;
  hitIds = [];
  const link = /** @type {HTMLAnchorElement} */ (getElement("search-link"));
  link.hidden = !view.query;
  setLinkTarget(link, { documentId: "" });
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
async function runSearch(view, signal) {
  const { query, sort, cursors } = view;
  const timer = setTimeout(() => {
    setText(
      "result-hint",
      "This is taking longer than usual. Sealdex waits for a complete answer, so that no document is missed.",
    );
    setSearchProblem("Search waiting");
  }, SLOW_SEARCH_MS);
  const startTime = performance.now();
  try {
    const page = { query, sort: sort || undefined, cursor: cursors.at(-1), limit: PAGE_SIZE };
    const reply = await sendSearch({ ...page, count: false, explain: true }, signal);
    if (!reply.ids.length && cursors.length)
      return navigateTo({ cursors: cursors.slice(0, -1) }, "replaceState");
    setSearchProblem("");
    setText("search-time", `${(performance.now() - startTime).toFixed(1)} ms`);
    renderSummary(reply, view);
    showCount(reply, view, signal);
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

/** Sends `request`, with a trace if the sidebar is shown.
 * @param {object} request @param {AbortSignal} signal @returns {Promise<SearchReply>} */
async function sendSearch(request, signal) {
  const trace = !getElement("sidebar").hidden;
  return requestJson("search", signal, { ...request, trace }).catch((error) => {
    if (!trace || !hideSidebarIfForbidden(error)) throw error;
    return requestJson("search", signal, request);
  });
}

/** Returns the position of the page `reply` among `count` matches. The number of earlier pages
 * gives its offset only while the matches are those that were paged through.
 * @param {SearchReply} reply @param {import("./address.js").View} view @param {number} count */
function formatPageRange({ ids, cursor }, view, count) {
  const pageIndex = view.cursors.length;
  const offset = pageIndex && !cursor ? count - ids.length : pageIndex * PAGE_SIZE;
  const end = offset + ids.length;
  // The count is a later search than the page.
  if (offset < 0 || end > count || (cursor && end === count)) return `${ids.length} shown`;
  const isOffsetKnown = !pageIndex || !cursor || (view.count ?? count) === count;
  const range = isOffsetKnown
    ? `${formatNumber(offset + 1)}–${formatNumber(end)}`
    : `${ids.length} shown`;
  return `${range} of ${formatNumber(count)}`;
}

/** Shows the total and the trace. The total takes a second request unless `reply` is the only page.
 * @param {SearchReply} reply @param {import("./address.js").View} view
 * @param {AbortSignal} signal */
async function showCount(reply, view, signal) {
  const pageTrace = reply.trace ?? [];
  renderTrace(pageTrace, "This omits the search that counts the matches.");
  setText("result-count", "Counting…");
  setText("page-range", `${reply.ids.length} shown`);
  try {
    const { count, trace = [] } =
      reply.cursor || view.cursors.length
        ? await sendSearch({ query: view.query, limit: 0 }, signal)
        : { count: reply.ids.length };
    const lastRound = pageTrace.at(-1)?.round ?? 0;
    const countTrace = trace.map((message) => ({ ...message, round: message.round + lastRound }));
    renderTrace([...pageTrace, ...countTrace]);
    renderCount(reply, view, count);
    if (reply.cursor || view.cursors.length)
      repeatCount = async () => {
        const later = await requestJson("search", signal, { query: view.query, limit: 0 });
        if (later.count !== matchCount) renderCount(reply, view, later.count);
      };
  } catch (error) {
    if (signal.aborted) return;
    setText(
      "result-count",
      hasStatus(error, 400) ? "Too many documents to count" : "The count is unavailable",
    );
  }
}

/** @param {SearchReply} reply @param {import("./address.js").View} view @param {number} count */
function renderCount(reply, view, count) {
  matchCount = count;
  setText("result-count", formatCount(count, "document"));
  setText("page-range", formatPageRange(reply, view, count));
}

/** Counts the matches again if any update may have hidden one on another page. */
export async function refreshCount() {
  const [startTime, logIndex] = [performance.now(), getLogIndex()];
  if (!repeatCount || logIndex === countedLogIndex || startTime < nextCountTime) return;
  nextCountTime = Infinity;
  try {
    await repeatCount();
    countedLogIndex = logIndex;
  } catch {
    // The next poll of the identity repeats it.
  }
  nextCountTime = startTime + RECOUNT_DELAY_FACTOR * (performance.now() - startTime);
}

/** @param {SearchReply} reply @param {import("./address.js").View} view */
function renderSummary({ ids, cursor, unmatched_terms = [], hints = [] }, { cursors, count }) {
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
    onclick: () =>
      navigateTo({
        cursors: [...cursors, cursor ?? ""],
        count: cursors.length ? (count ?? matchCount) : matchCount,
      }),
  });
}

/** Lists the IDs at once, and then fills in each hit.
 * @param {string[]} ids @param {string} query @param {AbortSignal} signal */
function renderHits(ids, query, signal) {
  hitIds = ids;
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
  const link = createElement("a", { className: "grow" }, id);
  setLinkTarget(link, { documentId: id });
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
      // The order is by instant, so days in the writers' time zones can seem out of order.
      if (stored.utc_date && readView().sort)
        date.after(
          createElement("span", { className: "muted" }, `(${formatDate(stored.utc_date)} UTC)`),
        );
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
