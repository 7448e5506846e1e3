// The sidebar: the health of the cluster, and what its servers saw of a search.

import { hasStatus, requestJson } from "./api.js";
import {
  createElement,
  createListItems,
  describeError,
  formatBytes,
  formatCount,
  formatNumber,
  getElement,
  setText,
  sleep,
} from "./dom.js";

/**
 * @typedef {Record<"round" | "server" | "request_bytes" | "reply_bytes", number>
 *   & Record<"segment" | "request_preview" | "reply_preview", string>} TraceMessage
 * @typedef {{ number: number, reachable: boolean, state: string }} Server
 *
 * @typedef {object} Status
 * @property {number | null} leader
 * @property {Server[]} servers
 * @property {{ segments: number, objects: number }} repairs
 * @property {{ object_count: number, object_bytes: number }} rebalancing
 * @property {number | null} document_count
 * @property {number | null} outdated_document_count
 * @property {number} pair_count
 * @property {number} tolerated_server_losses
 * @property {number} segment_count
 * @property {number} index_bytes
 * @property {Record<"owner_count" | "degraded_segment_count" | "ownerless_segment_count", number>
 *   } [gateway_index]
 */

const STATUS_INTERVAL_MS = 3000;

let clusterHealth = { label: "Checking…", severity: "warning" };
let searchProblem = "";

/** A search that waits or fails overrides a good status, which may be out of date.
 * @param {string} label Empty if there is no problem. */
export function setSearchProblem(label) {
  searchProblem = label;
  renderHealth();
}

/** @param {string} label @param {string} severity */
function setClusterHealth(label, severity) {
  clusterHealth = { label, severity };
  renderHealth();
}

function renderHealth() {
  const { label, severity } =
    searchProblem && !clusterHealth.severity
      ? { label: searchProblem, severity: "warning" }
      : clusterHealth;
  Object.assign(getElement("health"), { textContent: label, className: `badge ${severity}` });
}

/** @param {Status} status */
function renderStatus(status) {
  const repairCount = status.repairs.segments + status.repairs.objects;
  const index = status.gateway_index;
  if (status.leader === null) setClusterHealth("No leader", "error");
  else if (index?.ownerless_segment_count) setClusterHealth("Loading indexes", "error");
  else if (index?.degraded_segment_count || status.servers.some((server) => !server.reachable))
    setClusterHealth("Degraded", "warning");
  else if (repairCount) setClusterHealth("Repairing", "warning");
  else if (status.outdated_document_count) setClusterHealth("Reindexing", "warning");
  else setClusterHealth("Healthy", "");
  /** @param {Server} server */
  const createChip = ({ number, reachable, state }) => {
    const suffix = !reachable ? " down" : number === status.leader ? " leader" : "";
    const title = `Server ${number}: ${state}`;
    return createElement(
      "li",
      { title, className: reachable ? "" : "error" },
      `#${number}${suffix}`,
    );
  };
  getElement("servers").replaceChildren(...status.servers.map(createChip));
  const statistics = [
    ["Documents", status.document_count === null ? "unknown" : formatNumber(status.document_count)],
    ["Keyword pairs", formatNumber(status.pair_count)],
    ["Can lose", formatCount(status.tolerated_server_losses, "server")],
    ["Segments", formatNumber(status.segment_count)],
    ["Encrypted index", formatBytes(status.index_bytes)],
    ...(index?.owner_count ? [["Divided among", formatCount(index.owner_count, "gateway")]] : []),
    ["Pending repairs", formatNumber(repairCount)],
  ];
  if (status.rebalancing.object_count)
    statistics.push(["Left to rebalance", formatBytes(status.rebalancing.object_bytes)]);
  /** @param {string[]} entry */
  const createEntry = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  getElement("statistics").replaceChildren(...statistics.map(createEntry));
  setText("status-error", "");
}

/** The status and the trace describe all documents, so they get 403 once a wall applies.
 * Returns whether `error` is a 403. @param {unknown} error */
export function hideSidebarIfForbidden(error) {
  const isForbidden = hasStatus(error, 403);
  if (isForbidden) getElement("sidebar").hidden = true;
  return isForbidden;
}

export async function pollStatus() {
  for (; ; await sleep(STATUS_INTERVAL_MS)) {
    if (getElement("sidebar").hidden) continue;
    const timer = setTimeout(
      () => clusterHealth.severity || setClusterHealth("Checking…", "warning"),
      STATUS_INTERVAL_MS,
    );
    try {
      if (!document.hidden) renderStatus(await requestJson("status"));
    } catch (error) {
      hideSidebarIfForbidden(error);
      setClusterHealth("Unavailable", "error");
      setText("status-error", describeError(error));
      for (const id of ["servers", "statistics"]) setText(id, "");
    }
    clearTimeout(timer);
  }
}

/** @param {TraceMessage[] | null} messages @param {string} omission What `messages` lack. */
export function renderTrace(messages, omission = "") {
  if (!messages) {
    setText("trace", "");
    return setText("trace-summary", "The messages of a search appear here.");
  }
  /** @param {"server" | "round"} field */
  const countDistinct = (field) =>
    formatCount(new Set(messages.map((message) => message[field])).size, field);
  /** @param {"request_bytes" | "reply_bytes"} field */
  const sumBytes = (field) =>
    formatBytes(messages.reduce((sum, message) => sum + message[field], 0));
  const summary = messages.length
    ? `${countDistinct("server")} received ${sumBytes("request_bytes")} and returned ` +
      `${sumBytes("reply_bytes")} in ${countDistinct("round")}. They saw which encrypted entries ` +
      "were read, but no keyword, ID or content."
    : "No server received a search token: the gateway holds common keywords, a small collection and the newest updates in its own memory.";
  setText(
    "trace-summary",
    `${summary} ${omission} Excerpts and opened documents are separate reads of encrypted bytes.`,
  );
  /** @param {string} arrow @param {number} bytes @param {string} preview */
  const createLine = (arrow, bytes, preview) =>
    createElement("code", {}, `${arrow} ${formatBytes(bytes).padEnd(9)} ${preview}`);
  /** @param {TraceMessage} message */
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
