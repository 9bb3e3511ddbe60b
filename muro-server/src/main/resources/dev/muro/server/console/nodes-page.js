/** @import {Member} from "./api.js" */
/** @import {Column} from "./data-table.js" */
/** @import {Severity} from "./dom.js" */
import { callApi } from "./api.js";
import { defineNumberColumn, filterRows, renderList } from "./data-table.js";
import { createBadge, createBar, createCard } from "./dom.js";
import { formatBytes, formatConstant, formatMillis } from "./format.js";

/**
 * @param {Member} node
 * @returns {[string, Severity]}
 */
function describeState({ report, memberState }) {
  if (report === null) {
    return ["no answer", "critical"];
  }
  const { diskSpace, health, blockedCount, recoveringCount } = report.status;
  const symptoms = [
    diskSpace !== "AVAILABLE" && "disk full",
    (health === "SLOW_DISK" || health === "STARVED") && formatConstant(health),
    blockedCount > 0 && "blocked groups",
    recoveringCount > 0 && "catching up",
    memberState !== "ACTIVE" && formatConstant(memberState),
  ].filter(Boolean);
  return symptoms.length > 0 ? [symptoms.join(", "), "warning"] : ["healthy", "good"];
}

/** @param {Member} node */
function getUrgency(node) {
  return ["good", "warning", "critical"].indexOf(describeState(node)[1]);
}

/**
 * @param {Map<string, number>} lagsByName as the leaders report them, also of nodes that do not answer
 * @returns {Column<Member>[]}
 */
const defineColumns = (lagsByName) => [
  { title: "Node", getValue: (node) => node.name },
  { title: "Site", getValue: (node) => node.site },
  {
    title: "State",
    getValue: (node) => describeState(node)[0],
    renderCell: (node) => createBadge(...describeState(node)),
  },
  {
    title: "CPU",
    getValue: (node) => node.report?.cpuUtilization ?? -1,
    renderCell: (node) => node.report && createBar(node.report.cpuUtilization),
  },
  defineNumberColumn("Reads/s", (node) => node.report?.load.readsPerSecond),
  defineNumberColumn("Commits/s", (node) => node.report?.load.commitsPerSecond),
  defineNumberColumn("Errors/s", (node) => node.report?.load.errorsPerSecond),
  defineNumberColumn("Read p99", (node) => node.report?.load.readP99Millis, formatMillis),
  defineNumberColumn("Commit p99", (node) => node.report?.load.commitP99Millis, formatMillis),
  defineNumberColumn("Leaders", (node) => node.report?.status.leaderCount),
  defineNumberColumn("Copies", (node) => node.report?.status.replicaCount),
  defineNumberColumn("Lag in entries", (node) => lagsByName.get(node.name) ?? (node.report && 0)),
  defineNumberColumn("Heap", (node) => node.report?.status.heapUsedBytes, formatBytes),
];

export async function loadNodes() {
  const nodes = (await callApi("nodes")).sort((first, second) => getUrgency(second) - getUrgency(first));
  /** @type {Map<string, number>} */
  const lagsByName = new Map();
  for (const [name, lag] of nodes.flatMap((node) => Object.entries(node.report?.followerLagEntries ?? {}))) {
    lagsByName.set(name, Math.max(lag, lagsByName.get(name) ?? 0));
  }
  const columns = defineColumns(lagsByName);
  return () => [
    createCard("Members, those with problems first", renderList(columns, filterRows(columns, nodes), "")),
  ];
}
