// The filters of a search, and the facets and the date histogram that add them.

import { navigateTo, readView } from "./address.js";
import { createElement, createListItems, formatCount, formatNumber, getElement } from "./dom.js";

/**
 * @typedef {{ value: string, count: number }} FacetValue
 *
 * @typedef {object} FacetReply
 * @property {Record<string, FacetValue[]>} [facets]
 * @property {{ name: string, count: number }[]} [fields]
 *
 * @typedef {{ period: string, count: number }} Bar
 */

const YEAR_FIELD = "date.year";
const MONTH_FIELD = "date.month";
/** The histogram stands for these. */
const DATE_FIELDS = ["date", YEAR_FIELD, MONTH_FIELD];
const MAX_FIELDS = 8;
const MAX_VALUES = 300;
const INITIAL_VALUES = 5;
const MAX_BARS = 20;
const YEARS_PER_BAR = [1, 2, 5, 10, 20, 50, 100, 1000];

/** The fields of the previous results, which the next ones probably have too. */
let fieldNames = ["client", "matter", "custodian", "type", "year"];
let renderedJson = "";

/** @param {string} period */
const isWithinYear = (period) => /^\d{4}(-\d\d)?$/.test(period);

/** Returns the query for the documents that the bar of `period` counts. By itself, `date:2002` also
 * matches labels such as `date:2002-08`, which date no document. Only an open range tests the
 * field that the bar counts. @param {string} period */
function formatPeriodQuery(period) {
  const [first, last = first] = period.split("..");
  const field = period.includes("-") ? MONTH_FIELD : YEAR_FIELD;
  return `date:${period} AND "${field}":${first}.. AND "${field}":..${last}`;
}

/** Returns the fields of a search that select the matches of `view`.
 * @param {import("./address.js").View} view */
export const buildSelection = ({ query, labels, period, includesFamily, deduplicates }) => ({
  query: period ? `(${query}) AND ${formatPeriodQuery(period)}` : query,
  labels: labels.length ? labels : undefined,
  include_family: includesFamily,
  deduplicate: deduplicates,
});

/** Returns the fields of a search that count the facets of `view`.
 * @param {import("./address.js").View} view */
export const buildFacetRequest = ({ period }) => ({
  facets: [isWithinYear(period) ? MONTH_FIELD : YEAR_FIELD, ...fieldNames],
  facet_limit: MAX_VALUES,
  list_fields: true,
});

/** Takes the commonest fields of `reply` for later requests. Returns whether it lacks the facet of one.
 * @param {FacetReply} reply */
export function adoptFields({ facets = {}, fields = [] }) {
  const names = listFieldNames(fields);
  const isIncomplete = names.some((name) => !Object.hasOwn(facets, name));
  if (isIncomplete) fieldNames = [...new Set([...names, ...fieldNames])].slice(0, 2 * MAX_FIELDS);
  return isIncomplete;
}

/** @param {{ name: string }[]} fields */
const listFieldNames = (fields) =>
  fields
    .map(({ name }) => name)
    .filter((name) => !DATE_FIELDS.includes(name))
    .slice(0, MAX_FIELDS);

/** @param {Partial<import("./address.js").View>} changes */
const changeFilters = (changes) =>
  navigateTo({ query: readView().query || "*", cursors: [], documentId: "", ...changes });

/** Adds the filter `label`, or removes it if it is set. @param {string} label */
function toggleLabel(label) {
  const { labels } = readView();
  const others = labels.filter((other) => other !== label);
  changeFilters({ labels: others.length < labels.length ? others : [...labels, label] });
}

/** Returns chips that narrow the search to their label. @param {string[]} labels */
export const createLabelChips = (labels) =>
  createListItems(labels, (label) => {
    const onclick = () => changeFilters({ labels: [...new Set([...readView().labels, label])] });
    const title = "Show only the matches with this label";
    return createElement(
      "li",
      {},
      createElement("button", { type: "button", title, onclick }, label),
    );
  });

/** Shows the filters of `view`, and no facets. @param {import("./address.js").View} view */
export function renderFilters({ query, labels, period, includesFamily, deduplicates }) {
  /** @param {string} text @param {() => void} onclick */
  const createFilter = (text, onclick) => {
    const button = createElement(
      "button",
      { ariaLabel: `Remove the filter ${text}`, onclick },
      text,
    );
    return createElement("li", {}, button);
  };
  getElement("filters").replaceChildren(
    ...labels.map((label) => createFilter(label, () => toggleLabel(label))),
    ...(period ? [createFilter(formatPeriod(period), () => changeFilters({ period: "" }))] : []),
  );
  getElement("facet-card").hidden = !query;
  getElement("facet-note").hidden = !includesFamily && !deduplicates;
  getElement("facets").replaceChildren();
  renderedJson = "";
}

/** @param {FacetReply} reply @param {import("./address.js").View} view */
export function renderFacets({ facets, fields = [] }, view) {
  // Rendering an equal reply would close the lists that the user has expanded.
  const json = JSON.stringify([facets, fields]);
  if (json === renderedJson) return;
  renderedJson = json;
  const lists = listFieldNames(fields).map((name) => createValueList(name, facets?.[name], view));
  const sections = [createHistogram(listBars(facets ?? {}, view.period)), ...lists].flat();
  const note = facets
    ? "These results have no dates or labels to filter by."
    : "The filters are unavailable for this search.";
  getElement("facets").replaceChildren(
    ...(sections.length ? sections : [createElement("p", { className: "muted" }, note)]),
  );
}

/** Returns the fields of `reply` whose values are all numbers or amounts. @param {FacetReply} reply */
export const listNumericFields = ({ facets = {}, fields = [] }) =>
  listFieldNames(fields).filter((name) =>
    facets[name]?.every(({ value }) => /^-?\p{Sc}?\d[\d,.]*$/u.test(value)),
  );

/** @param {string} name @param {FacetValue[] | undefined} values
 * @param {import("./address.js").View} view */
function createValueList(name, values = [], { labels }) {
  // A serial number narrows nothing.
  if (!values.length || (values.length > 2 * INITIAL_VALUES && values[0].count === 1)) return [];
  const items = values.map(({ value, count }, index) => {
    const label = `${name}:${value}`;
    const button = createElement(
      "button",
      { ariaPressed: String(labels.includes(label)), onclick: () => toggleLabel(label) },
      createElement("bdi", { className: "grow" }, value),
      createElement("span", { className: "muted" }, formatNumber(count)),
    );
    return createElement("li", { hidden: index >= INITIAL_VALUES }, button);
  });
  const more = createElement("button", {
    className: "more",
    hidden: items.length <= INITIAL_VALUES,
  });
  more.append(
    values.length < MAX_VALUES ? `Show all ${values.length}` : `Show the first ${MAX_VALUES}`,
  );
  more.onclick = () => {
    for (const item of items) item.hidden = false;
    items[INITIAL_VALUES].querySelector("button")?.focus();
    more.remove();
  };
  const list = createElement("ul", {}, ...items);
  return [createElement("section", { ariaLabel: name }, createElement("h3", {}, name), list, more)];
}

/** Returns the months of the year of `period`, or else consecutive spans of years.
 * @param {Record<string, FacetValue[]>} facets @param {string} period @returns {Bar[]} */
function listBars(facets, period) {
  const values = facets[isWithinYear(period) ? MONTH_FIELD : YEAR_FIELD] ?? [];
  if (!values.length) return [];
  if (isWithinYear(period))
    return Array.from({ length: 12 }, (_, index) => {
      const month = `${period.slice(0, 4)}-${String(index + 1).padStart(2, "0")}`;
      return { period: month, count: values.find(({ value }) => value === month)?.count ?? 0 };
    });
  const years = values.filter(({ value }) => /^\d{4}$/.test(value));
  const numbers = years.map(({ value }) => Number(value));
  const [first, last] = [Math.min(...numbers), Math.max(...numbers)];
  /** @param {number} width */
  const countBars = (width) => Math.floor(last / width) - Math.floor(first / width) + 1;
  const width = YEARS_PER_BAR.find((next) => countBars(next) <= MAX_BARS) ?? 1;
  /** @param {number} year */
  const formatYear = (year) => String(Math.min(Math.max(year, first), last)).padStart(4, "0");
  return Array.from({ length: countBars(width) }, (_, index) => {
    const start = (Math.floor(first / width) + index) * width;
    const counted = years.filter(
      (_, rank) => numbers[rank] >= start && numbers[rank] < start + width,
    );
    return {
      period: [...new Set([start, start + width - 1].map(formatYear))].join(".."),
      count: counted.reduce((sum, { count }) => sum + count, 0),
    };
  });
}

/** @param {string} period */
const formatPeriod = (period) =>
  period.length === "2002-08".length
    ? new Date(period).toLocaleDateString("en-US", {
        month: "short",
        year: "numeric",
        timeZone: "UTC",
      })
    : period.replace("..", "–");

/** @param {Bar[]} bars */
function createHistogram(bars) {
  if (!bars.length) return [];
  const maxCount = Math.max(1, ...bars.map(({ count }) => count));
  const buttons = bars.map(({ period, count }) => {
    const title = `${formatPeriod(period)}: ${formatCount(count, "document")}`;
    const onclick = () => changeFilters({ period });
    const button = createElement("button", { title, ariaLabel: title, disabled: !count, onclick });
    button.style.setProperty("--height", `${count && Math.max(4, (100 * count) / maxCount)}%`);
    return button;
  });
  const ends = new Set([
    bars[0].period.split("..")[0],
    bars.at(-1)?.period.split("..").at(-1) ?? "",
  ]);
  const axis = [...ends].map((end) => createElement("span", {}, formatPeriod(end)));
  return [
    createElement(
      "section",
      { ariaLabel: "Date" },
      createElement("h3", {}, "Date"),
      createElement("div", { id: "histogram" }, ...buttons),
      createElement("p", { className: "muted axis" }, ...axis),
    ),
  ];
}

// On a narrow screen the facets are above the results.
getElement("facet-card").toggleAttribute("open", !matchMedia("(max-width: 860px)").matches);
