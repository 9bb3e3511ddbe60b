/** @import {Statement} from "./api.js" */
/** @import {Column} from "./data-table.js" */
import { callApi } from "./api.js";
import { defineNumberColumn, renderList } from "./data-table.js";
import {
  createBadge,
  createCard,
  createElement,
  createLink,
  createMissingNodesAlert,
  createNote,
} from "./dom.js";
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
  const { value: statements, missingNodeNames } = await callApi("statements", {
    filter: getParameter("fingerprint") || getParameter("filter"),
  });
  const warning = createMissingNodesAlert(missingNodeNames, "Their statements and plans are missing below.");
  const selected = statements.find((row) => row.fingerprint === getParameter("fingerprint"));
  if (!selected) {
    return () => [
      warning,
      createCard(
        "Statements by total time since each node's start; select one for its plan",
        renderList(COLUMNS, statements, "No statement has run yet."),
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
      createNote(
        planLines.some((line) => line.includes("(actual "))
          ? 'Each step has its estimates, and then what its latest execution measured. A step\'s actual time includes its inputs and waits, summed over the nodes named after "from".'
          : "These are estimates, without waits for locks or for CPU time. Only queries that run on several nodes are measured by step.",
      ),
      createElement(
        "pre",
        "plan",
        planLines.join("\n") || "No node of this site has a plan of the statement cached.",
      ),
    ),
  ];
}
