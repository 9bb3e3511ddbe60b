/** @import {Fragment, Table} from "./api.js" */
/** @import {Column} from "./data-table.js" */
import { callApi } from "./api.js";
import { defineNumberColumn, filterRows, renderList, renderPage } from "./data-table.js";
import {
  createBadge,
  createCard,
  createElement,
  createLink,
  createMissingNodesAlert,
  createNote,
} from "./dom.js";
import { formatBytes } from "./format.js";
import { formatRoute, getListArguments, getParameter } from "./route.js";

const MAX_LISTED_SITE_COUNT = 6;
const OUTDATED_LAYOUT_TEXT = "The fragments, leaders and copies below may be outdated.";

/** @param {Table} table */
function renderLeaders(table) {
  const counts = Object.entries(table.leaderCountsBySite).sort((first, second) => second[1] - first[1]);
  const badges = counts
    .slice(0, MAX_LISTED_SITE_COUNT)
    .map(([site, count]) => createBadge(`${site} × ${count}`, "neutral"));
  return [...badges, counts.length > badges.length && `and ${counts.length - badges.length} more`];
}

/** @type {Column<Table>[]} */
const TABLE_COLUMNS = [
  {
    title: "Name",
    getValue: (table) => `${table.ownerName ?? table.name} ${table.name}`,
    renderCell: (table) =>
      createElement(
        "div",
        table.ownerName ? "index-name" : "table-name",
        createLink(formatRoute("tables", { table: table.name }), table.name),
        table.ownerName !== null && " index",
      ),
  },
  defineNumberColumn("Fragments", (table) => table.fragmentCount),
  defineNumberColumn("Column groups", (table) => table.columnGroupCount),
  {
    title: "Copies",
    className: "number",
    getValue: (table) => table.maxCopyCount,
    renderCell: (table) => [...new Set([table.minCopyCount, table.maxCopyCount])].join(" to "),
  },
  { title: "Fragments by leader's site", renderCell: renderLeaders },
];

/** @type {Column<Fragment>[]} */
const FRAGMENT_COLUMNS = [
  {
    title: "Rows",
    className: "text",
    renderCell: (row) =>
      createElement("code", "", row.rowPredicate === "true" ? "all rows" : row.rowPredicate),
  },
  { title: "Columns", className: "text", renderCell: (row) => createNote(row.columnNames.join(", ")) },
  { title: "Leader", renderCell: (row) => createBadge(row.leaderSite, "info") },
  { title: "Copies", renderCell: (row) => row.replicaSites.map((site) => createBadge(site, "neutral")) },
  { title: "Read leases", renderCell: (row) => row.readLeaseSites.join(", ") || "–" },
  { title: "Size", className: "number", renderCell: (row) => formatBytes(row.sizeBytes) },
  {
    title: "Moves",
    className: "number",
    renderCell: (row) => createLink(formatRoute("moves", { fragment: row.fragmentId }), "Why here?"),
  },
];

export async function loadTables() {
  const table = getParameter("table");
  if (table) {
    const { value: page, missingNodeNames } = await callApi("fragments", { table, ...getListArguments() });
    return () => [
      createMissingNodesAlert(missingNodeNames, OUTDATED_LAYOUT_TEXT),
      createLink(formatRoute("tables"), "← All tables"),
      createCard(
        `Fragments of ${table}`,
        renderPage(FRAGMENT_COLUMNS, page, "No table or index has this name."),
      ),
    ];
  }
  const { value: tables, missingNodeNames } = await callApi("tables");
  return () => [
    createMissingNodesAlert(missingNodeNames, OUTDATED_LAYOUT_TEXT),
    createCard(
      "Tables, indexes and sequences",
      renderList(TABLE_COLUMNS, filterRows(TABLE_COLUMNS, tables), "The database has no tables."),
    ),
  ];
}
