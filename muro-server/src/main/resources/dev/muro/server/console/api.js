// The requests of ConsoleApi.java, and the types of their results.

/**
 * @typedef {{readsPerSecond: number, commitsPerSecond: number, readP99Millis: number | null,
 *   commitP99Millis: number | null, errorsPerSecond: number, admissionWaitP99Millis: number | null}} Load
 * @typedef {{name: string, nodeCount: number, reachableCount: number, leaderCount: number,
 *   replicaCount: number, cpuUtilization: number, load: Load}} Site
 * @typedef {{fromSite: string, toSite: string, rttMillis: number | null, bytesPerSecond: number}} Link
 * @typedef {{isCritical: boolean, site: string | null, node: string | null, message: string}} Problem
 * @typedef {{load: Load, groupCount: number, unavailableGroupCount: number, sites: Site[],
 *   links: Link[], problems: Problem[]}} Overview
 * @typedef {{replicaCount: number, leaderCount: number, recoveringCount: number, blockedCount: number,
 *   replicationLagEntries: number, diskSpace: string, health: string, heapUsedBytes: number}} NodeStatus
 * @typedef {{status: NodeStatus, cpuUtilization: number, load: Load,
 *   followerLagEntries: Record<string, number>}} NodeReport
 * @typedef {{name: string, site: string, memberState: string, report: NodeReport | null}} Member
 * @typedef {{name: string, ownerName: string | null, fragmentCount: number, columnGroupCount: number,
 *   minCopyCount: number, maxCopyCount: number, leaderCountsBySite: Record<string, number>}} Table
 * @typedef {{fragmentId: string, rowPredicate: string, columnNames: string[], replicaSites: string[], leaderSite: string,
 *   sizeBytes: number | null, groupId: {value: number}, readLeaseSites: string[]}} Fragment
 * @typedef {{id: number, kind: string, state: string, groupId: number,
 *   subject: {relationNames: string, rowRanges: string} | null,
 *   target: {leader: string, copies: string[]} | null, reason: string, predictedGain: number,
 *   realizedGain: number | null, copiedBytes: number, startMillis: number, endMillis: number | null,
 *   failure: string, latency: {beforeMillis: number, afterMillis: number} | null}} Move
 * @typedef {{nodeName: string, chosenNodeName: string | null}} Leader
 * @typedef {{nodeName: string, operationsPerSecond: number}} Limit
 * @typedef {{siteName: string, operationsPerSecond: number, limit: Limit | null, standbyName: string | null,
 *   standbyLimit: Limit | null}} Headroom
 * @typedef {{fingerprint: string, query: string, callCount: number, rowCount: number, totalMillis: number,
 *   predictedMillis: number, meanWideAreaBytes: number | null, siteNames: string[]}} Statement
 * @typedef {{processId: number, user: string, applicationName: string, clientAddress: string | null,
 *   state: string, startMicros: number, transactionStartMicros: number | null,
 *   queryStartMicros: number | null, query: string}} Activity
 * @typedef {{activity: Activity, nodeName: string | null, blockerIds: number[],
 *   awaitedRelation: string | null}} Session
 * @typedef {{id: number, kind: string, name: string, state: string, fractionCompleted: number,
 *   error: string | null, startMillis: number, endMillis: number | null}} Job
 * @typedef {{jobs: Job[], backupMillis: number | null}} Jobs
 * @typedef {{user: string, isSuperuser: boolean, nodeName: string}} Identity
 * @typedef {{login: string, logout: boolean, identity: Identity, overview: Overview, nodes: Member[],
 *   tables: Gathered<Table[]>, fragments: Gathered<Page<Fragment>>, moves: Page<Move>,
 *   statements: Gathered<Statement[]>, plan: string[], sessions: Gathered<Page<Session>>,
 *   signal: boolean, jobs: Jobs, job: boolean, capacity: Headroom[], leader: Leader}} Results
 * @typedef {{user?: string, password?: string, table?: string, site?: string, fingerprint?: string,
 *   filter?: string, offset?: number, includesIdle?: boolean, processId?: number,
 *   fragmentId?: string, startMicros?: number, transactionStartMicros?: number, queryStartMicros?: number,
 *   terminates?: boolean, jobId?: number, command?: string}} Arguments
 */

/**
 * @template T
 * @typedef {{rows: T[], totalCount: number}} Page
 */

/**
 * @template T
 * @typedef {{value: T, missingNodeNames: string[]}} Gathered
 */

const TOKEN_KEY = "muro-token";
const TIMEOUT_MILLIS = 15_000;

let clockOffsetMillis = 0;

/** The node has refused the password or the token. */
export class LoginError extends Error {}

/** Returns the node's wall time. */
export function getNowMillis() {
  return Date.now() + clockOffsetMillis;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string | null} token null to forget the token */
export function storeToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
}

/**
 * @template {keyof Results} Name
 * @param {Name} name
 * @param {Arguments} requestArguments
 * @returns {Promise<Results[Name]>}
 */
export async function callApi(name, requestArguments = {}) {
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}`,
      "Content-Type": "application/json",
    },
    body: JSON.stringify(requestArguments),
    // The page reloads without waiting for this reply.
    keepalive: name === "logout",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error("this node does not answer; every other node serves the console too");
  });
  const reply = await response.json();
  clockOffsetMillis = reply.nowMillis - Date.now();
  if (!response.ok) {
    throw response.status === 401 ? new LoginError(reply.error) : new Error(reply.error);
  }
  return reply.result;
}
