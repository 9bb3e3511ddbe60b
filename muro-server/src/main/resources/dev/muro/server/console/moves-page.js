/** @import {Leader, Move} from "./api.js" */
/** @import {Column} from "./data-table.js" */
/** @import {Severity} from "./dom.js" */
import { callApi, getNowMillis } from "./api.js";
import { renderPage } from "./data-table.js";
import { createBadge, createCard, createElement, createLink, createNote } from "./dom.js";
import { formatAge, formatBytes, formatConstant, formatMillis, formatNumber } from "./format.js";
import { formatRoute, getListArguments, getParameter } from "./route.js";

/** @type {Record<string, Severity>} */
const SEVERITIES = { RUNNING: "info", DONE: "good", FAILED: "critical", CANCELLED: "neutral" };

/** @param {Move} move */
function renderSubject({ subject, groupId }) {
  if (!subject?.relationNames) {
    return createNote(`Group ${groupId}`);
  }
  const names = subject.relationNames;
  return [
    createElement("div", { className: "clamped one-line", title: names }, names),
    createElement("code", { className: "clamped note", title: subject.rowRanges }, subject.rowRanges),
  ];
}

/** @type {Column<Move>[]} */
const COLUMNS = [
  {
    title: "Move",
    className: "label",
    renderCell: (move) => [
      `${move.id} · ${formatConstant(move.kind)}`,
      createNote(`${formatAge(move.startMillis)} ago`),
    ],
  },
  { title: "State", renderCell: (move) => createBadge(formatConstant(move.state), SEVERITIES[move.state]) },
  { title: "Tables and keys", className: "text", renderCell: renderSubject },
  {
    title: "Reason",
    className: "text",
    renderCell: (move) => [
      move.reason,
      move.target && createNote(`Leader ${move.target.leader}; copies on ${move.target.copies.join(", ")}`),
      createElement("div", "error", move.failure),
    ],
  },
  { title: "Predicted gain", className: "number", renderCell: (move) => formatNumber(move.predictedGain) },
  { title: "Realized gain", className: "number", renderCell: (move) => formatNumber(move.realizedGain) },
  {
    title: "Measured latency",
    className: "number",
    renderCell: ({ latency }) =>
      latency ? `${formatMillis(latency.beforeMillis)} → ${formatMillis(latency.afterMillis)}` : "–",
  },
  {
    title: "Copied",
    className: "number",
    renderCell: (move) => [
      formatBytes(move.copiedBytes),
      createNote(`in ${formatMillis((move.endMillis ?? getNowMillis()) - move.startMillis)}`),
    ],
  },
];

/** @param {Leader} leader */
function renderLeader({ nodeName, chosenNodeName }) {
  if (nodeName === chosenNodeName) {
    return false;
  }
  const cause =
    chosenNodeName === null
      ? "No move has chosen it: it was elected, or it led the group that this one was split from."
      : `The last move chose ${chosenNodeName}, which has since failed or handed over.`;
  return createElement("div", "alert info", `${nodeName} leads this fragment now. ${cause}`);
}

export async function loadMoves() {
  const fragmentId = getParameter("fragment");
  const page = await callApi("moves", { fragmentId, ...getListArguments() });
  const leader = fragmentId !== "" && (await callApi("leader", { fragmentId }));
  return () => [
    fragmentId !== "" && createLink(formatRoute("moves"), "← All moves"),
    leader && renderLeader(leader),
    createCard(
      fragmentId ? "Changes of this fragment's keys, newest first" : "Changes of the layout, newest first",
      createNote(
        "A gain is the fall of the cost model's score per second: as predicted, and under the traffic that followed the move. The latency is the mean of the group's sampled requests before and after it.",
      ),
      renderPage(COLUMNS, page, "Nothing has moved yet."),
    ),
  ];
}
