/** @import {Jobs, Link, Overview, Problem, Site} from "./api.js" */
/** @import {Column} from "./data-table.js" */
import { callApi } from "./api.js";
import { defineNumberColumn, renderList } from "./data-table.js";
import { createBadge, createBar, createCard, createElement, createLink, createNote } from "./dom.js";
import { formatAge, formatBitRate, formatMillis, formatNumber } from "./format.js";
import { formatChangedRoute, formatRoute, getParameter } from "./route.js";
import { renderSiteMap, sumOperations } from "./site-map.js";
import { TimeChart } from "./time-chart.js";

const MAX_PROBLEM_COUNT = 4;

/** A site is hot with this multiple of the other sites' mean load, and at least one operation/s. */
const HOT_LOAD_FACTOR = 2;

const latencyChart = new TimeChart(formatMillis);
const rateChart = new TimeChart(formatNumber);

/** @type {Jobs | null} null while the system group does not answer */
let latestJobs = null;

export async function loadOverview() {
  // The jobs need the system group, whose outage must not delay this page.
  callApi("jobs")
    .catch(() => null)
    .then((jobs) => {
      latestJobs = jobs;
    });
  const overview = await callApi("overview");
  return () => renderOverview(overview);
}

/** @param {Overview} overview */
function renderOverview(overview) {
  latencyChart.addSample(overview.load.readP99Millis, overview.load.commitP99Millis);
  rateChart.addSample(overview.load.readsPerSecond, overview.load.commitsPerSecond);
  const sites = overview.sites.toSorted(
    (first, second) => sumOperations(second.load) - sumOperations(first.load),
  );
  const topRate = sumOperations(sites[0].load);
  const otherSiteCount = sites.filter((site) => site.reachableCount > 0).length - 1;
  const otherMeanRate = (sumOperations(overview.load) - topRate) / otherSiteCount;
  const hotSite =
    otherSiteCount > 0 && topRate >= Math.max(1, HOT_LOAD_FACTOR * otherMeanRate) ? sites[0] : undefined;
  const selectedName = getParameter("site");
  return [
    ...renderProblems(overview.problems),
    ...renderJobProblems(),
    renderTiles(overview, hotSite),
    createElement(
      "div",
      "columns",
      createCard(
        "Sites and links",
        renderSiteMap(overview, selectedName, hotSite),
        createNote(
          "Circles show each site's share of the operations, and lines the traffic between sites. Select a site for its links.",
        ),
      ),
      createElement(
        "div",
        "content",
        createCard("Latency, 99th percentile", latencyChart.element),
        createCard("Operations per second", rateChart.element),
      ),
    ),
    selectedName
      ? createCard(
          `Links from ${selectedName}`,
          createLink(formatChangedRoute({ site: "" }), "Show all sites"),
          renderList(
            LINK_COLUMNS,
            overview.links.filter((link) => link.fromSite === selectedName),
            "This site reports no links.",
          ),
        )
      : createCard("Sites", renderList(defineSiteColumns(overview, hotSite), sites, "")),
  ];
}

/** @param {Problem[]} problems */
function renderProblems(problems) {
  const alerts = problems
    .slice(0, MAX_PROBLEM_COUNT)
    .map((problem) =>
      createElement(
        "div",
        problem.isCritical ? "alert critical" : "alert warning",
        problem.message,
        createLink(formatRoute("nodes", { filter: problem.node ?? problem.site ?? "" }), "Show nodes"),
      ),
    );
  const omittedCount = problems.length - alerts.length;
  return [
    ...alerts,
    omittedCount > 0 &&
      createElement(
        "div",
        "alert warning",
        `Further problems: ${omittedCount}.`,
        createLink(formatRoute("nodes"), "Show nodes"),
      ),
  ];
}

/** An unfinished job with an error is retried, but may never succeed. */
function renderJobProblems() {
  return (latestJobs?.jobs ?? [])
    .filter((job) => job.endMillis === null && job.error !== null)
    .slice(0, MAX_PROBLEM_COUNT)
    .map((job) =>
      createElement(
        "div",
        "alert warning",
        `The ${job.kind} job ${job.name} is stalled: ${job.error}`,
        createLink(formatRoute("jobs"), "Show jobs"),
      ),
    );
}

/**
 * @param {Overview} overview
 * @param {Site | undefined} hotSite
 */
function renderTiles({ sites, load, groupCount }, hotSite) {
  /** @type {(title: string, value: string, note: string, href: string) => HTMLElement} */
  const createTile = (title, value, note, href) =>
    createElement(
      "a",
      { className: "card tile", href },
      createElement("h2", "", title),
      createElement("strong", "", value),
      createNote(note),
    );
  const nodeCount = sites.reduce((sum, site) => sum + site.nodeCount, 0);
  const reachableCount = sites.reduce((sum, site) => sum + site.reachableCount, 0);
  const backupAge = latestJobs?.backupMillis ? `${formatAge(latestJobs.backupMillis)} ago` : "None";
  return createElement(
    "div",
    "tiles",
    createTile(
      "Nodes up",
      `${formatNumber(reachableCount)} of ${formatNumber(nodeCount)}`,
      `Sites: ${sites.length}, groups: ${formatNumber(groupCount)}`,
      formatRoute("nodes"),
    ),
    createTile(
      "Hot site",
      hotSite?.name ?? "None",
      hotSite
        ? `${Math.round((100 * sumOperations(hotSite.load)) / sumOperations(load))}% of the operations`
        : "No site stands out",
      formatRoute("overview", { site: hotSite?.name ?? "" }),
    ),
    createTile(
      "Read p99",
      formatMillis(load.readP99Millis),
      `${formatNumber(load.readsPerSecond)} reads/s`,
      formatRoute("statements"),
    ),
    createTile(
      "Commit p99",
      formatMillis(load.commitP99Millis),
      `${formatNumber(load.commitsPerSecond)} commits/s`,
      formatRoute("sessions"),
    ),
    createTile(
      "Errors",
      `${formatNumber(load.errorsPerSecond)}/s`,
      "Sent to clients, with refusals",
      formatRoute("nodes", { sort: "Errors/s" }),
    ),
    createTile(
      "Last backup",
      latestJobs ? backupAge : "–",
      latestJobs
        ? `Unfinished jobs: ${latestJobs.jobs.filter((job) => job.endMillis === null).length}`
        : "Waiting for the system group",
      formatRoute("jobs"),
    ),
  );
}

/**
 * @param {Overview} overview
 * @param {Site | undefined} hotSite
 * @returns {Column<Site>[]}
 */
function defineSiteColumns(overview, hotSite) {
  /** @type {typeof defineNumberColumn<Site>} The figures of a site that does not answer are unknown. */
  const defineFigure = (title, getNumber, formatValue) =>
    defineNumberColumn(title, (site) => (site.reachableCount > 0 ? getNumber(site) : null), formatValue);
  return [
    {
      title: "Site",
      getValue: (site) => site.name,
      renderCell: (site) => [
        createLink(formatRoute("nodes", { filter: site.name }), site.name),
        " ",
        site === hotSite && createBadge("hot", "warning"),
      ],
    },
    {
      title: "Nodes up",
      getValue: (site) => site.nodeCount - site.reachableCount,
      renderCell: (site) =>
        createBadge(
          `${site.reachableCount} of ${site.nodeCount}`,
          site.reachableCount === site.nodeCount ? "good" : "critical",
        ),
    },
    {
      title: "Share of operations",
      getValue: (site) => sumOperations(site.load),
      renderCell: (site) =>
        site.reachableCount > 0 ? createBar(sumOperations(site.load) / sumOperations(overview.load)) : "–",
    },
    defineFigure("Reads/s", (site) => site.load.readsPerSecond),
    defineFigure("Commits/s", (site) => site.load.commitsPerSecond),
    defineFigure("Errors/s", (site) => site.load.errorsPerSecond),
    defineFigure("Read p99", (site) => site.load.readP99Millis, formatMillis),
    defineFigure("Commit p99", (site) => site.load.commitP99Millis, formatMillis),
    defineFigure("Admission p99", (site) => site.load.admissionWaitP99Millis, formatMillis),
    defineFigure("Leaders", (site) => site.leaderCount),
    defineFigure("Copies", (site) => site.replicaCount),
    {
      title: "CPU of busiest node",
      getValue: (site) => site.cpuUtilization,
      renderCell: (site) => (site.reachableCount > 0 ? createBar(site.cpuUtilization) : "–"),
    },
  ];
}

/** @type {Column<Link>[]} */
const LINK_COLUMNS = [
  { title: "To", getValue: (link) => link.toSite },
  {
    title: "State",
    renderCell: (link) =>
      link.rttMillis === null ? createBadge("no answer", "critical") : createBadge("up", "good"),
  },
  defineNumberColumn("Round trip", (link) => link.rttMillis, formatMillis),
  defineNumberColumn("Sent", (link) => link.bytesPerSecond, formatBitRate),
];
