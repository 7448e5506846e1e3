// The dialog of the caller's saved searches, and their new matches.

import { readView, setLinkTarget } from "./address.js";
import { requestJson, retryUpdate, sendRequest } from "./api.js";
import {
  createElement,
  formatCount,
  formatNumber,
  getDialog,
  getElement,
  getInput,
  handleSubmit,
  runAction,
  setText,
} from "./dom.js";
import { buildSelection } from "./facets.js";

/**
 * @typedef {{ name: string, query: string, include_family?: boolean }} SavedSearch
 * @typedef {{ ids: string[], new_count: number, count: number, max_matches: number, receipt: string }} NewMatches
 */

const MAX_LISTED_MATCHES = 20;
/** A query cannot spell a label that has one of these. */
const OPERATOR_CHARACTERS = /["“”„＂*?~]/;
/** In a query, a label without a name and a value would also match text. */
const FIELD_LABEL = /^[^:]*\p{L}[^:]*:./u;
const FAMILY_SUFFIX = " with families";

/** @type {SavedSearch[]} */
let savedSearches = [];
/** What the form saves. @type {Omit<SavedSearch, "name">} */
let offeredSearch = { query: "" };
/** The new matches that the dialog lists, which are those of one search. @type {string[]} */
let newIds = [];
export const listNewIds = () => newIds;

/** @param {string} name */
const buildPath = (name, suffix = "") =>
  `saved-searches/-${suffix}?name=${encodeURIComponent(name)}`;

/** @param {string} method @param {string} path @param {object} [body] */
const sendUpdate = (method, path, body) =>
  retryUpdate((headers) => sendRequest(path, { method, headers, body: JSON.stringify(body) }));

/** Returns the filters of `view` that no query selects exactly. @param {import("./address.js").View} view */
const listInexactFilters = ({ labels }) =>
  labels.filter((label) => OPERATOR_CHARACTERS.test(label) || !FIELD_LABEL.test(label));

/** Returns one query for `view` with its filters. @param {import("./address.js").View} view */
function formatQuery(view) {
  const { query } = buildSelection(view);
  const labels = view.labels.map((label) => `"${label.replace(":", '":"')}"`);
  return labels.length ? [`(${query})`, ...labels].join(" AND ") : query;
}

/** @param {SavedSearch} search @returns {Partial<import("./address.js").View>} */
const buildView = ({ query, include_family = false }, documentId = "") => ({
  query,
  labels: [],
  period: "",
  includesFamily: include_family,
  deduplicates: false,
  cursors: [],
  documentId,
});

/** Removes the new matches from the dialog. */
export function clearNewMatches() {
  newIds = [];
  for (const element of getElement("saved-list").querySelectorAll(".new-matches"))
    element.replaceChildren();
}

/** @param {AbortSignal} signal */
async function showSavedSearches(signal) {
  savedSearches = (await requestJson("saved-searches", signal)).saved_searches;
  newIds = [];
  getElement("saved-list").replaceChildren(...savedSearches.map(createRow));
  setText("saved-note", savedSearches.length ? "" : "You have no saved search yet.");
}

/** @param {string} text @param {(signal: AbortSignal) => Promise<void>} action */
const createButton = (text, action) =>
  createElement(
    "button",
    { type: "button", onclick: () => runAction("saved-error", action) },
    text,
  );

/** @param {SavedSearch} search */
function createRow(search) {
  const link = createElement("a", { className: "grow" }, search.name);
  setLinkTarget(link, buildView(search));
  link.addEventListener("click", (event) => event.defaultPrevented && getDialog("saved").close());
  const matches = createElement("div", { className: "new-matches stack", ariaLive: "polite" });
  const buttons = [
    createButton("New matches", (signal) => showNewMatches(search, matches, signal)),
    createButton("Remove", async (signal) => {
      if (!confirm(`Remove ${search.name}, and the record of what you have seen?`)) return;
      await sendUpdate("DELETE", buildPath(search.name));
      await showSavedSearches(signal);
    }),
  ];
  const heading = createElement("div", { className: "row" }, link, ...buttons);
  const query = createElement("code", {}, search.query);
  return createElement(
    "li",
    {},
    heading,
    query,
    search.include_family ? FAMILY_SUFFIX : "",
    matches,
  );
}

/** @param {SavedSearch} search @param {HTMLElement} container @param {AbortSignal} signal */
async function showNewMatches(search, container, signal) {
  const path = buildPath(search.name, "/new-matches");
  /** @type {NewMatches} */
  const reply = await requestJson(path, signal, { limit: MAX_LISTED_MATCHES });
  clearNewMatches();
  newIds = reply.ids;
  const summary = `${formatNumber(reply.new_count)} new of ${formatCount(reply.count, "document")}.`;
  container.append(createElement("p", {}, summary));
  if (reply.count > reply.max_matches) {
    const warning = `It records only ${formatCount(reply.max_matches, "document")} as seen, so the others stay new. Narrow the search.`;
    container.append(createElement("p", { className: "warning" }, warning));
  }
  if (!newIds.length) return;
  const items = newIds.map((id) => {
    const link = createElement("a", {}, id);
    setLinkTarget(link, buildView(search, id));
    return createElement("li", {}, link);
  });
  const button = createButton(`Mark these ${newIds.length} as seen`, async (next) => {
    await sendUpdate("POST", buildPath(search.name, "/seen"), { receipt: reply.receipt });
    await showNewMatches(search, container, next);
  });
  container.append(createElement("ul", {}, ...items), createElement("p", {}, button));
}

handleSubmit("saved-form", () =>
  runAction("saved-error", async (signal) => {
    const name = getInput("saved-name").value.trim();
    const { query, include_family } = offeredSearch;
    const isTaken = savedSearches.some(
      (other) =>
        other.name === name && (other.query !== query || other.include_family !== include_family),
    );
    if (isTaken && !confirm(`Replace the saved search ${name}?`)) return;
    await sendUpdate("PUT", buildPath(name), { query, include_family });
    getInput("saved-name").value = "";
    await showSavedSearches(signal);
  }),
);
getElement("show-saved").onclick = () => {
  const view = readView();
  const inexactFilters = listInexactFilters(view);
  const query = view.query && !inexactFilters.length ? formatQuery(view) : "";
  offeredSearch = { query, include_family: view.includesFamily || undefined };
  setText("saved-query", query);
  const copies = view.deduplicates ? ", listing each duplicate separately" : "";
  setText("saved-options", (view.includesFamily ? FAMILY_SUFFIX : "") + copies);
  getElement("saved-fields").hidden = !query;
  getDialog("saved").showModal();
  runAction("saved-error", showSavedSearches);
  if (inexactFilters.length)
    setText(
      "saved-error",
      `To save this search, remove the filters that a query cannot select exactly: ${inexactFilters.join(", ")}.`,
    );
};
getElement("close-saved").onclick = () => getDialog("saved").close();
getDialog("saved").onclose = clearNewMatches;
