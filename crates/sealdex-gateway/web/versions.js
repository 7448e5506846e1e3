// Finds the selected hits that are no longer what the user saw when selecting them.

import { requestJson } from "./api.js";

/**
 * @typedef {ReturnType<typeof import("./facets.js").buildSelection>} Search
 *
 * @typedef {object} ListedHit
 * @property {string} id
 * @property {string} etag The version that the list shows.
 * @property {string[]} copyIds The hidden copies that it stands for.
 *
 * @typedef {ListedHit & { changedIds: string[] }} SelectedHit `changedIds` has those of its
 *   documents that are known to have changed since it was selected.
 */

/** The limit of one search with `include`. */
const MAX_HITS_PER_SEARCH = 1000;

/** @param {ListedHit} hit */
export const listIds = ({ id, copyIds }) => [id, ...copyIds];

/** Returns the current versions of those `ids` that are results of `search`.
 * @param {Search} search @param {string[]} ids @returns {Promise<Map<string, string>>} */
async function fetchEtags(search, ids) {
  const etags = new Map();
  for (let start = 0; start < ids.length; start += MAX_HITS_PER_SEARCH) {
    const part = { ids: ids.slice(start, start + MAX_HITS_PER_SEARCH), deduplicate: false };
    /** @type {import("./results.js").SearchReply} */
    const reply = await requestJson("search", undefined, {
      ...search,
      ...part,
      include: ["metadata"],
    });
    for (const { id, etag } of reply.hits ?? []) if (etag) etags.set(id, etag);
  }
  return etags;
}

/** Returns one ID of its group for each of `ids` that has a copy among them.
 * @param {Search} search @param {string[]} ids */
async function fetchGroupIds(search, ids) {
  /** @type {import("./results.js").SearchReply} */
  const { duplicates = [] } = await requestJson("search", undefined, { ...search, ids });
  const entries = duplicates.flatMap(({ id, duplicate_ids }) =>
    [id, ...duplicate_ids].map((copyId) => /** @type {const} */ ([copyId, id])),
  );
  return new Map(entries);
}

/** Sets the `changedIds` of `hits`. Returns the versions that it has checked, which an action must
 * send as its condition. @param {Search} search @param {SelectedHit[]} hits */
export async function markChangedHits(search, hits) {
  const etags = await fetchEtags(search, hits.flatMap(listIds));
  // The list shows no version of a copy. It is unchanged while it equals the unchanged hit.
  const groupedIds = hits.filter(({ copyIds }) => copyIds.length).flatMap(listIds);
  const groupIds = groupedIds.length ? await fetchGroupIds(search, groupedIds) : new Map();
  for (const hit of hits) {
    /** @param {string} id */
    const isUnchangedCopy = (id) =>
      etags.has(id) && groupIds.get(id) === (groupIds.get(hit.id) ?? hit.id);
    const changedIds =
      etags.get(hit.id) === hit.etag ? hit.copyIds.filter((id) => !isUnchangedCopy(id)) : [hit.id];
    if (changedIds.length) hit.changedIds = changedIds;
  }
  return etags;
}
