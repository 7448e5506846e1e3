// The search, the page and the open document are in the address. They are in its fragment, which
// browsers send to no server, so that no proxy logs them.

/**
 * @typedef {object} View
 * @property {string} query
 * @property {string} sort Empty, or "date".
 * @property {string[]} cursors The cursor of each page after the first, up to the current one.
 * @property {string} documentId
 */

/** @returns {View} */
export function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    query: parameters.get("q") ?? "",
    sort: parameters.get("sort") === "date" ? "date" : "",
    cursors: parameters.getAll("after"),
    documentId: parameters.get("document") ?? "",
  };
}

/** Returns the address of the current view with `changes`.
 * @param {Partial<View>} changes */
export function buildAddress(changes) {
  const { query, sort, cursors, documentId } = { ...readView(), ...changes };
  const entries = [
    ["q", query],
    ["sort", sort],
    ...cursors.map((cursor) => ["after", cursor]),
    ["document", documentId],
  ];
  return `#${new URLSearchParams(entries.filter(([, value]) => value))}`;
}

/** @param {Partial<View>} changes */
export function navigateTo(changes) {
  location.hash = buildAddress(changes);
}
