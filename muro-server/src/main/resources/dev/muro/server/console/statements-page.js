/** @import {Statement} from "./api.js" */
/** @import {Column} from "./data-table.js" */
import { callApi } from "./api.js";
import { defineNumberColumn, filterRows, renderList } from "./data-table.js";
import { createBadge, createCard, createElement, createLink, createMissingNodesAlert } from "./dom.js";
import { formatBytes, formatMillis } from "./format.js";
import { formatChangedRoute, formatRoute, getParameter } from "./route.js";

/** @type {Column<Statement>[]} */
const COLUMNS = [
  {
    title: "Statement",
    className: "text",
    getValue: (row) => row.query,
    renderCell: (row) =>
      createLink(
        formatRoute("statements", { fingerprint: row.fingerprint }),
        createElement("code", "clamped", row.query),
      ),
  },
  defineNumberColumn("Total time", (row) => row.totalMillis, formatMillis),
  defineNumberColumn("Calls", (row) => row.callCount),
  defineNumberColumn("Mean", (row) => row.totalMillis / row.callCount, formatMillis),
  defineNumberColumn("Predicted", (row) => row.predictedMillis, formatMillis),
  defineNumberColumn("Rows per call", (row) => row.rowCount / row.callCount),
  defineNumberColumn("Wide-area bytes", (row) => row.meanWideAreaBytes, formatBytes),
  { title: "Top site", getValue: (row) => row.siteNames[0] },
];

export async function loadStatements() {
  const { value: statements, missingNodeNames } = await callApi("statements");
  const warning = createMissingNodesAlert(missingNodeNames, "Their statements and plans are missing below.");
  const selected = statements.find((row) => row.fingerprint === getParameter("fingerprint"));
  if (!selected) {
    return () => [
      warning,
      createCard(
        "Statements by total time since each node's start; select one for its plan",
        renderList(COLUMNS, filterRows(COLUMNS, statements), "No statement has run yet."),
      ),
    ];
  }
  const site = getParameter("site") || selected.siteNames[0];
  const planLines = await callApi("plan", { fingerprint: selected.fingerprint, site });
  return () => [
    warning,
    createLink(formatRoute("statements"), "← All statements"),
    createCard(
      "Statement",
      createElement("pre", "", selected.query),
      renderList(COLUMNS.slice(1), [selected], ""),
    ),
    createCard(
      `Latest plan at ${site}`,
      ...selected.siteNames
        .toSorted()
        .map((name) =>
          createLink(
            formatChangedRoute({ site: name }),
            createBadge(name, name === site ? "info" : "neutral"),
          ),
        ),
      createElement(
        "pre",
        "plan",
        planLines.join("\n") || "No node of this site has a plan of the statement cached.",
      ),
    ),
  ];
}
