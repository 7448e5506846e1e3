// The search and its list of hits.

import { buildAddress, navigateTo, readView, setLinkTarget } from "./address.js";
import { getLogIndex, hasStatus, RequestError, requestJson } from "./api.js";
import { hideSidebarIfForbidden, renderTrace, setSearchProblem } from "./cluster.js";
import {
  createElement,
  createMarkedText,
  formatCount,
  formatDate,
  formatNumber,
  getElement,
  getInput,
  runAction,
  setText,
} from "./dom.js";
import {
  adoptFields,
  buildFacetRequest,
  buildSelection,
  createLabelChips,
  listNumericFields,
  renderFacets,
  renderFilters,
} from "./facets.js";
import { showNotice } from "./notices.js";
import { createCheckboxes, renderSelection, RESULTS_CHANGED_EVENT } from "./selection.js";

/**
 * @typedef {object} Hit
 * @property {string} id
 * @property {string} [etag]
 * @property {string[]} [labels]
 * @property {string} [name]
 * @property {string} [subject]
 * @property {string[]} [from]
 * @property {string} [date]
 * @property {string} [utc_date]
 * @property {string} [warning]
 * @property {string[][]} [excerpts]
 *
 * @typedef {{ id: string, duplicate_ids: string[], custodians: string[] }} DuplicateGroup
 *
 * @typedef {object} SearchReply
 * @property {DuplicateGroup[]} [duplicates]
 * @property {string[]} ids
 * @property {Hit[]} [hits]
 * @property {number} count Absent if the request had `count: false`.
 * @property {string | null} cursor
 * @property {string[]} [unmatched_terms]
 * @property {string} [suggested_query]
 * @property {string[]} [hints]
 * @property {import("./cluster.js").TraceMessage[]} [trace]
 */

const UNDATED_HITS_NOTE =
  "Documents without a date come last, in no particular order. A label such as year:2024 is not a date: choose it in the same menu to sort by it.";
const PAGE_SIZE = 12;
const SLOW_SEARCH_MS = 2000;
/** A count is repeated only after this many times its duration, which bounds the load of a tab. */
const RECOUNT_DELAY_FACTOR = 30;
/** During an upgrade, a count with facets waits for seconds before it fails. */
const MIGRATION_RETRY_MS = 60_000;

/** The number of matches of the displayed search, once it is known. @type {number | undefined} */
let matchCount;

/** Repeats what the displayed search shows of documents that it does not list.
 * @type {(() => Promise<void>) | null} */
let repeatCount = null;
let nextCountTime = 0;
let nextFacetTime = 0;
let countedLogIndex = "";

/** @type {HTMLElement | undefined} */
let linkNotice;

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
    ["result-card", "facet-card"].some((id) => getElement(id).contains(document.activeElement)) &&
    !["sort", "include-family", "deduplicate"].includes(document.activeElement?.id ?? "");
  renderSortOptions([], view.sort);
  getInput("include-family").checked = view.includesFamily;
  getInput("deduplicate").checked = view.deduplicates;
  for (const id of ["search-time", "results", "match-count"]) setText(id, "");
  getElement("paging").hidden = true;
  matchCount = undefined;
  repeatCount = null;
  nextCountTime = 0;
  hitIds = [];
  const link = /** @type {HTMLAnchorElement} */ (getElement("search-link"));
  link.hidden = getElement("search-options").hidden = !view.query;
  link.href = buildAddress({ documentId: "" });
  setText("result-count", view.query ? "Searching…" : "Results");
  setText(
    "result-hint",
    view.query ? "" : "Type words or labels to search the encrypted documents.",
  );
  renderFilters(view);
  renderSelection();
  renderTrace(null);
  setSearchProblem("");
  if (hadFocus) getElement("result-count").focus();
  return runAction("search-error", (signal) => view.query && runSearch(view, signal));
}

/** Offers the orders by `fields`, and selects `sort`. @param {string[]} fields @param {string} sort */
function renderSortOptions(fields, sort) {
  const orders = new Set([...fields.flatMap((name) => [`${name}:desc`, `${name}:asc`]), sort]);
  const options = [...orders].flatMap((value) => {
    const [, name, direction] = value.match(/^(.+):(asc|desc)$/) ?? [];
    const text = `${direction === "asc" ? "Lowest" : "Highest"} ${name} first`;
    return name ? [createElement("option", { value }, text)] : [];
  });
  getElement("field-orders").replaceChildren(...options);
  getElement("field-orders").hidden = !options.length;
  getInput("sort").value = sort;
}

/** @param {MouseEvent} event */
async function copySearchLink(event) {
  event.preventDefault();
  const address = /** @type {HTMLAnchorElement} */ (event.currentTarget).href;
  let text = "Copied the link to this search.";
  try {
    await navigator.clipboard.writeText(address);
  } catch {
    text = `Copy this link to the search: ${address}`;
  }
  linkNotice?.remove();
  linkNotice = showNotice(text, "");
}

/** @param {import("./address.js").View} view */
const buildPageRequest = (view) => ({
  ...buildSelection(view),
  sort: view.sort || "relevance",
  cursor: view.cursors.at(-1),
  limit: PAGE_SIZE,
  count: false,
});

/** @param {import("./address.js").View} view @param {AbortSignal} signal */
async function runSearch(view, signal) {
  const { cursors } = view;
  const timer = setTimeout(() => {
    setText(
      "result-hint",
      "This is taking longer than usual. Sealdex waits for a complete answer, so that no document is missed.",
    );
    setSearchProblem("Search waiting");
  }, SLOW_SEARCH_MS);
  const startTime = performance.now();
  try {
    const parts = { include: ["metadata", "excerpts"], explain: true };
    const reply = await sendSearch({ ...buildPageRequest(view), ...parts }, signal);
    if (!reply.ids.length && cursors.length)
      return navigateTo({ cursors: cursors.slice(0, -1) }, "replaceState");
    setSearchProblem("");
    setText("search-time", `${(performance.now() - startTime).toFixed(1)} ms`);
    renderSummary(reply, view);
    showCount(reply, view, signal);
    hitIds = reply.ids;
    const groups = new Map(reply.duplicates?.map((group) => [group.id, group]));
    const hits = (reply.hits ?? []).map((hit) => createHit(hit, view, groups.get(hit.id)));
    getElement("results").append(...hits);
    renderSelection();
  } catch (error) {
    if (signal.aborted) return;
    if (!view.sort && error instanceof RequestError && error.awaitsMigration) {
      showNotice("Sealdex is being upgraded, so the newest results come first.", "warning");
      return navigateTo({ sort: "date", cursors: [] }, "replaceState");
    }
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

/** Counts the matches of `view` and their facets, or only the matches if the facets fail. A filter
 * applies before families are added and copies are hidden, so its count does too.
 * @param {import("./address.js").View} view @param {AbortSignal} signal
 * @returns {Promise<SearchReply & import("./facets.js").FacetReply>} */
async function countMatches(view, signal, mayRepeat = true) {
  const request = { ...buildSelection(view), include_family: false, deduplicate: false, limit: 0 };
  if (performance.now() < nextFacetTime) return sendSearch(request, signal);
  /** @type {SearchReply & import("./facets.js").FacetReply} */
  const reply = await sendSearch({ ...request, ...buildFacetRequest(view) }, signal).catch(
    (error) => {
      if (!hasStatus(error, 400) && !error.awaitsMigration) throw error;
      if (error.awaitsMigration) nextFacetTime = performance.now() + MIGRATION_RETRY_MS;
      return sendSearch(request, signal);
    },
  );
  return adoptFields(reply) && mayRepeat ? countMatches(view, signal, false) : reply;
}

/** Like `countMatches`, with the number of results in `resultCount`. `knownCount` saves its search.
 * @param {import("./address.js").View} view @param {AbortSignal} signal @param {number} [knownCount] */
async function countResults(view, signal, knownCount) {
  const counted = await countMatches(view, signal);
  if (!view.includesFamily && !view.deduplicates) return { ...counted, resultCount: counted.count };
  if (knownCount !== undefined) return { ...counted, resultCount: knownCount };
  const results = await sendSearch({ ...buildSelection(view), limit: 0 }, signal);
  return { ...counted, resultCount: results.count, trace: joinTraces(counted, results) };
}

/** @param {Pick<SearchReply, "trace">} first @param {Pick<SearchReply, "trace">} second */
function joinTraces({ trace: earlier = [] }, { trace: later = [] }) {
  const lastRound = earlier.at(-1)?.round ?? 0;
  return [...earlier, ...later.map((next) => ({ ...next, round: next.round + lastRound }))];
}

/** @param {Awaited<ReturnType<typeof countResults>>} counted @param {import("./address.js").View} view */
function renderMatches(counted, view) {
  const { count, resultCount } = counted;
  const text = `${formatNumber(count)} ${count === 1 ? "match" : "matches"},`;
  const isAdjusted = (view.includesFamily || view.deduplicates) && count !== resultCount;
  setText("match-count", isAdjusted ? text : "");
  renderFacets(counted, view);
}

/** Shows the total, the facets and the trace. They take a second request, so no hit waits for them.
 * @param {SearchReply} reply @param {import("./address.js").View} view
 * @param {AbortSignal} signal */
async function showCount(reply, view, signal) {
  const pageTrace = reply.trace ?? [];
  const isOnlyPage = !reply.cursor && !view.cursors.length;
  renderTrace(pageTrace, reply.ids.length ? "This omits the search that counts the matches." : "");
  setText("result-count", "Counting…");
  setText("page-range", `${reply.ids.length} shown`);
  if (isOnlyPage) renderCount(reply, view, reply.ids.length);
  if (reply.suggested_query) repeatCount = () => refreshSuggestion(reply, view, signal);
  if (!reply.ids.length) return void (getElement("facet-card").hidden = true);
  try {
    const counted = await countResults(view, signal, isOnlyPage ? reply.ids.length : undefined);
    renderTrace(joinTraces(reply, counted));
    renderMatches(counted, view);
    renderSortOptions(listNumericFields(counted), view.sort);
    if (isOnlyPage && !reply.duplicates?.length) return;
    renderCount(reply, view, counted.resultCount);
    repeatCount = async () => {
      if (await checkCopiesChanged(reply, view, signal)) return refreshResults();
      const later = await countResults(view, signal);
      if (later.resultCount !== matchCount) renderCount(reply, view, later.resultCount);
      renderMatches(later, view);
    };
  } catch (error) {
    if (signal.aborted) return;
    renderFacets({}, view);
    if (isOnlyPage) return;
    setText(
      "result-count",
      hasStatus(error, 400) ? "Too many documents to count" : "The count is unavailable",
    );
  }
}

/** A wall may hide the documents that have a suggested word.
 * @param {SearchReply} reply @param {import("./address.js").View} view
 * @param {AbortSignal} signal */
async function refreshSuggestion({ suggested_query }, view, signal) {
  const later = await sendSearch({ ...buildPageRequest(view), explain: true }, signal);
  if (later.suggested_query !== suggested_query) await refreshResults();
}

/** A wall may hide a copy, and so a custodian, of a hit that stays readable.
 * @param {SearchReply} reply @param {import("./address.js").View} view
 * @param {AbortSignal} signal */
async function checkCopiesChanged({ duplicates }, view, signal) {
  if (!duplicates?.length) return false;
  const later = await sendSearch(buildPageRequest(view), signal);
  return JSON.stringify(later.duplicates) !== JSON.stringify(duplicates);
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
function renderSummary(reply, { cursors, count, sort }) {
  const { ids, hits = [], cursor, unmatched_terms = [], suggested_query, hints = [] } = reply;
  const explanation = unmatched_terms.length
    ? `Nothing that you can read matches ${unmatched_terms.join(", ")}.`
    : "No document matches the whole search.";
  const notes = hints.map((hint) => `Note: ${hint}.`);
  if (!ids.length) notes.push(explanation);
  if (sort === "date" && hits.some(({ date }) => !date)) notes.push(UNDATED_HITS_NOTE);
  setText("result-hint", notes.join(" "));
  if (suggested_query) {
    const link = createElement("a", {}, suggested_query);
    setLinkTarget(link, { query: suggested_query, documentId: "" });
    getElement("result-hint").append(" Did you mean ", link, "?");
  }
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

/** Scrolls to the hit with the keyboard focus. */
export function revealFocusedHit() {
  getElement("results").querySelector(":focus-visible")?.scrollIntoView({ block: "nearest" });
}

/** @param {Hit} hit @param {import("./address.js").View} view @param {DuplicateGroup} [group] */
function createHit(hit, { sort }, group) {
  const title = hit.name || hit.id;
  const link = createElement("a", { className: "grow" }, title);
  setLinkTarget(link, { documentId: hit.id });
  const date = createElement("time", { className: "muted" }, formatDate(hit.date));
  const heading = createElement(
    "div",
    { className: "row" },
    ...createCheckboxes(
      { id: hit.id, etag: hit.etag ?? "", copyIds: group?.duplicate_ids ?? [] },
      title,
    ),
    link,
    date,
  );
  // The order is by instant, so days in the writers' time zones can seem out of order.
  if (hit.utc_date && sort === "date")
    heading.append(
      createElement("span", { className: "muted" }, `(${formatDate(hit.utc_date)} UTC)`),
    );
  const origin = [hit.subject, hit.from?.[0], title !== hit.id && hit.id].filter(Boolean);
  if (group) origin.push(`${formatNumber(group.duplicate_ids.length + 1)} copies`);
  if (group?.custodians.length) origin.push(`Custodians: ${group.custodians.join(", ")}`);
  const excerpts = (hit.excerpts ?? []).map((spans) =>
    createElement("p", { className: "excerpt", dir: "auto" }, createMarkedText(spans)),
  );
  const labels = createElement("ul", { className: "chips" }, ...createLabelChips(hit.labels ?? []));
  if (hit.warning)
    labels.append(
      createElement("li", { className: "warning", title: hit.warning }, "Not fully searchable"),
    );
  const details = createElement("p", { className: "muted" }, origin.join(" · "));
  details.normalize();
  return createElement("li", {}, heading, details, ...excerpts, labels);
}

getElement("search-link").onclick = copySearchLink;
window.addEventListener(RESULTS_CHANGED_EVENT, refreshResults);
