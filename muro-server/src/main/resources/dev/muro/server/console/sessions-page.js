/** @import {Session} from "./api.js" */
/** @import {Column} from "./data-table.js" */
import { callApi, getNowMillis } from "./api.js";
import { defineNumberColumn, renderList } from "./data-table.js";
import {
  createBadge,
  createCard,
  createElement,
  createLink,
  createMissingNodesAlert,
  createNote,
} from "./dom.js";
import { formatMillis, formatNumber } from "./format.js";
import { formatChangedRoute, getParameter } from "./route.js";

const MAX_LISTED_COUNT = 5;

/** The blocker of a session that waits for a job, or for a commit whose session has ended. */
const NO_SESSION = 0;

/** @param {number | null} startMicros */
function computeAgeMillis(startMicros) {
  return startMicros === null ? null : Math.max(0, Math.round(getNowMillis() - startMicros / 1000));
}

/** @param {number[]} processIds */
function formatProcessIds(processIds) {
  const names = processIds
    .slice(0, MAX_LISTED_COUNT)
    .map((id) => (id === NO_SESSION ? "background work" : id));
  return (
    names.join(", ") +
    (processIds.length > names.length ? ` and ${processIds.length - names.length} more` : "")
  );
}

/**
 * @param {Session["activity"]} activity
 * @param {boolean} terminates
 */
function createSignalButton(
  { processId, startMicros, transactionStartMicros, queryStartMicros },
  terminates,
) {
  const question = terminates
    ? `Close session ${processId} and roll back its transaction?`
    : `Cancel the running statement of session ${processId}?`;
  const onclick = () => {
    if (confirm(question)) {
      callApi("signal", {
        processId,
        startMicros,
        transactionStartMicros: transactionStartMicros ?? 0,
        queryStartMicros: queryStartMicros ?? 0,
        terminates,
      }).then(
        (isSignalled) => {
          if (!isSignalled) {
            alert(
              `Session ${processId} was left alone: it has ended or gone on to other work, or its node does not answer.`,
            );
          }
          dispatchEvent(new HashChangeEvent("hashchange"));
        },
        (error) => alert(error.message),
      );
    }
  };
  return createElement("button", { onclick }, terminates ? "Terminate" : "Cancel");
}

/** @param {Session} session */
function renderState({ activity, blockerIds, awaitedRelation }) {
  if (blockerIds.length > 0) {
    return [
      createBadge("blocked", "critical"),
      createNote(`by ${formatProcessIds(blockerIds)}`, awaitedRelation && ` on ${awaitedRelation}`),
    ];
  }
  return createBadge(
    activity.state,
    activity.state === "active" ? "good" : activity.state === "idle" ? "neutral" : "warning",
  );
}

/** @type {Column<Session>[]} */
const COLUMNS = [
  {
    title: "Session",
    className: "label",
    getValue: ({ activity }) => String(activity.processId),
    renderCell: ({ activity, nodeName }) => [String(activity.processId), createNote(nodeName)],
  },
  {
    title: "User",
    getValue: ({ activity }) => activity.user,
    renderCell: ({ activity }) => [
      activity.user,
      createElement(
        "div",
        "note clamped",
        [activity.applicationName, activity.clientAddress].filter(Boolean).join(" · "),
      ),
    ],
  },
  { title: "State", getValue: ({ activity }) => activity.state, renderCell: renderState },
  defineNumberColumn(
    "Transaction age",
    ({ activity }) => computeAgeMillis(activity.transactionStartMicros),
    formatMillis,
  ),
  defineNumberColumn(
    "Statement age",
    ({ activity }) => computeAgeMillis(activity.queryStartMicros),
    formatMillis,
  ),
  {
    title: "Latest statement",
    className: "text",
    renderCell: ({ activity }) =>
      createElement("code", { className: "clamped", title: activity.query }, activity.query),
  },
  {
    title: "Actions",
    className: "number",
    // The address is hidden exactly if the viewer may not signal the session.
    renderCell: ({ activity }) =>
      activity.clientAddress !== null && [
        activity.state === "active" && createSignalButton(activity, false),
        createSignalButton(activity, true),
      ],
  },
];

/**
 * Returns an alert for each session that blocks others and does not wait itself.
 *
 * @param {Session[]} sessions
 */
function renderBlockers(sessions) {
  const blockerIds = new Set(sessions.flatMap((session) => session.blockerIds));
  return sessions
    .filter((session) => blockerIds.has(session.activity.processId) && session.blockerIds.length === 0)
    .slice(0, MAX_LISTED_COUNT)
    .map(({ activity, nodeName }) => {
      const waiterIds = sessions
        .filter((waiter) => waiter.blockerIds.includes(activity.processId))
        .map((waiter) => waiter.activity.processId);
      return createElement(
        "div",
        "alert warning",
        `Session ${activity.processId} of ${activity.user} at ${nodeName} is ${activity.state}, and blocks ${formatProcessIds(waiterIds)}.`,
        activity.clientAddress !== null && createSignalButton(activity, true),
      );
    });
}

export async function loadSessions() {
  const includesIdle = getParameter("idle") !== "";
  const reply = await callApi("sessions", { includesIdle, filter: getParameter("filter") });
  const { rows, totalCount } = reply.value;
  return () => [
    createMissingNodesAlert(reply.missingNodeNames, "Their sessions and lock waits are missing below."),
    ...renderBlockers(rows),
    createCard(
      "Sessions of all nodes, blockers first",
      createLink(
        formatChangedRoute({ idle: includesIdle ? "" : "1", offset: "" }),
        includesIdle ? "Hide idle sessions" : "Show idle sessions",
      ),
      renderList(COLUMNS, rows, "No session runs a statement, has an open transaction or holds a lock."),
      totalCount > rows.length &&
        createNote(`These are the first of ${formatNumber(totalCount)} sessions. The filter searches all.`),
    ),
  ];
}
