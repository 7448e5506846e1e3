// The search, the page and the open document. They are in the tab's storage, and a history entry
// has only their key, because a sign-out cannot erase the history. A link has them in its fragment,
// which browsers send to no server, so that no proxy logs them.

import { generateId } from "./dom.js";
import { TAB_ID } from "./session.js";

/**
 * @typedef {object} View
 * @property {string} query
 * @property {string[]} labels A match has all of these.
 * @property {string} period Empty, or the year, month or range of years of the matches.
 * @property {boolean} includesFamily Whether the results have the families of the matches.
 * @property {boolean} deduplicates Whether one result stands for all its copies.
 * @property {string} sort Empty for relevance, "date", or a label field with its direction.
 * @property {string[]} cursors The cursor of each page after the first, up to the current one.
 * @property {string} documentId
 * @property {number} [count] The number of matches when the first page was left, or -1 for a link.
 *
 * @typedef {object} ViewRecord
 * @property {string} key
 * @property {string} [previousKey] The key of the preceding history entry, if it is known.
 * @property {string} owner
 * @property {View} view
 */

const VIEWS_ITEM = "sealdex-views";
/** Twice the length of a tab's history in Chromium and Firefox. */
const MAX_STORED_VIEWS = 100;
export const NAVIGATION_EVENT = "sealdex-navigation";

/** Who is signed in. Empty until that is known. */
let owner = "";

/** @returns {ViewRecord[]} */
const loadViews = () => JSON.parse(sessionStorage.getItem(VIEWS_ITEM) ?? "[]");
/** @param {ViewRecord[]} records */
const storeViews = (records) =>
  sessionStorage.setItem(VIEWS_ITEM, JSON.stringify(records.slice(-MAX_STORED_VIEWS)));

/** @param {string} fragment @returns {View} */
function parseFragment(fragment) {
  const parameters = new URLSearchParams(fragment.slice(1));
  return {
    query: parameters.get("q") ?? "",
    labels: parameters.getAll("label"),
    period: parameters.get("period")?.match(/^\d{4}(-(0[1-9]|1[0-2])|\.\.\d{4})?$/)?.[0] ?? "",
    includesFamily: parameters.has("families"),
    deduplicates: parameters.has("deduplicate"),
    sort: parameters.get("sort")?.match(/^(date|.+:(asc|desc))$/)?.[0] ?? "",
    cursors: parameters.getAll("after"),
    documentId: parameters.get("document") ?? "",
    count: -1,
  };
}

/** The view that an earlier release stored lacks some fields. @returns {View} */
export const readView = () => ({
  ...parseFragment(""),
  ...loadViews().find(({ key }) => key === history.state)?.view,
});

/** Returns a link to the current view with `changes`.
 * @param {Partial<View>} changes */
export function buildAddress(changes) {
  const view = { ...readView(), ...changes };
  const { query, labels, period, includesFamily, deduplicates, sort, cursors, documentId } = view;
  const entries = [
    ["q", query],
    ...labels.map((label) => ["label", label]),
    ["period", period],
    ["families", includesFamily ? "1" : ""],
    ["deduplicate", deduplicates ? "1" : ""],
    ["sort", sort],
    ...cursors.map((cursor) => ["after", cursor]),
    ["document", documentId],
  ];
  return `#${new URLSearchParams(entries.filter(([, value]) => value))}`;
}

/** @param {View} view @param {"pushState" | "replaceState"} method */
function recordView(view, method) {
  /** @type {string} */
  const currentKey = history.state ?? generateId();
  history.replaceState(currentKey, "", location.pathname);
  const records = loadViews();
  if (method === "replaceState") {
    const current = records.find(({ key }) => key === currentKey);
    if (current) current.view = view;
    else records.push({ key: currentKey, owner, view });
    return storeViews(records);
  }
  // `pushState` discards the forward entries, whose records would evict those of live entries.
  /** @type {Set<string | undefined>} */
  const forwardKeys = new Set();
  for (const { key, previousKey } of records)
    if (previousKey === currentKey || forwardKeys.has(previousKey)) forwardKeys.add(key);
  const liveRecords = records.filter(({ key }) => !forwardKeys.has(key));
  const key = generateId();
  storeViews([...liveRecords, { key, previousKey: currentKey, owner, view }]);
  history.pushState(key, "", location.pathname);
}

/** Moves the view of a link from the address to the tab's storage. */
export function storeLinkedView() {
  if (location.hash) recordView(parseFragment(location.hash), "replaceState");
}

/** Discards the views of anyone but `name`, who has signed in. @param {string} name */
export function setViewOwner(name) {
  owner = name;
  const records = loadViews().filter((record) => !record.owner || record.owner === owner);
  storeViews(records.map((record) => ({ ...record, owner })));
}

/** Closes the deleted document `id` in every history entry. @param {string} id */
export function removeDocumentFromViews(id) {
  const records = loadViews();
  for (const { view } of records) if (view.documentId === id) view.documentId = "";
  storeViews(records);
}

/** @param {Partial<View>} changes @param {"pushState" | "replaceState"} method */
export function navigateTo(changes, method = "pushState") {
  if (buildAddress(changes) === buildAddress({})) return;
  recordView({ ...readView(), ...changes }, method);
  dispatchEvent(new Event(NAVIGATION_EVENT));
}

/** Makes `link` lead to the current view with `changes`. A plain click keeps its address out of
 * the history, and a new tab gets the credential from this one.
 * @param {HTMLAnchorElement} link @param {Partial<View>} changes */
export function setLinkTarget(link, changes) {
  link.href = `${buildAddress(changes)}&tab=${TAB_ID}`;
  link.onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    navigateTo(changes);
  };
}
