/** @import {Headroom} from "./api.js" */
/** @import {Column} from "./data-table.js" */
import { callApi } from "./api.js";
import { defineNumberColumn, filterRows, renderList } from "./data-table.js";
import { createBadge, createCard, createNote } from "./dom.js";
import { formatNumber } from "./format.js";

/** A site with less than this multiple of its present rate is marked. */
const LOW_HEADROOM_FACTOR = 1.5;

/**
 * @param {string} title
 * @param {(row: Headroom) => Headroom["limit"]} getLimit
 * @returns {Column<Headroom>}
 */
function defineLimitColumn(title, getLimit) {
  return {
    title,
    getValue: (row) => (getLimit(row)?.operationsPerSecond ?? -1) / row.operationsPerSecond,
    renderCell: (row) => {
      const limit = getLimit(row);
      if (limit === null) {
        return "–";
      }
      const factor = limit.operationsPerSecond / row.operationsPerSecond;
      return [
        createBadge(
          `${formatNumber(factor)} ×`,
          factor <= 1 ? "critical" : factor < LOW_HEADROOM_FACTOR ? "warning" : "good",
        ),
        createNote(`${limit.nodeName} is full at ${formatNumber(limit.operationsPerSecond)} operations/s`),
      ];
    },
  };
}

/** @type {Column<Headroom>[]} */
const COLUMNS = [
  { title: "Site", getValue: (row) => row.siteName },
  defineNumberColumn("Operations/s", (row) => row.operationsPerSecond),
  defineLimitColumn("Headroom", (row) => row.limit),
  { title: "Standby", getValue: (row) => row.standbyName ?? "–" },
  defineLimitColumn("Headroom if the site is lost", (row) => row.standbyLimit),
];

export async function loadCapacity() {
  const rows = await callApi("capacity");
  rows.sort((first, second) => second.operationsPerSecond - first.operationsPerSecond);
  return () => [
    createCard(
      "Predicted capacity of each site, the busiest first",
      createNote(
        "Headroom is the multiple of a site's present requests at which the first node runs out of CPU time. It extends the measured CPU use, so it is rough for a site that has never been busy.",
      ),
      renderList(COLUMNS, filterRows(COLUMNS, rows), "No site has had requests in the last minute."),
    ),
  ];
}
