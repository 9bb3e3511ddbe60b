// Draws the sites on an ellipse. A circle's area follows its site's load, and a link's width its traffic.

/** @import {Link, Load, Overview, Site} from "./api.js" */
import { createSvgElement } from "./dom.js";
import { formatBitRate, formatMillis, formatNumber } from "./format.js";
import { formatChangedRoute } from "./route.js";

/** @typedef {{x: number, y: number, angle: number}} Position */

const WIDTH = 720;
const HEIGHT = 420;

/** 41 sites have 820 links, so the map shows those of one site, or the cut and the busiest ones. */
const MAX_LINK_COUNT = 48;
const MAX_LABELED_LINK_COUNT = 15;

/** @param {Load} load */
export function sumOperations(load) {
  return load.readsPerSecond + load.commitsPerSecond;
}

/**
 * Returns one link for each pair of sites, with the traffic of both directions.
 *
 * @param {Link[]} links
 */
function mergeDirections(links) {
  /** @type {Map<string, Link>} */
  const pairs = new Map();
  for (const link of links) {
    const key = JSON.stringify([link.fromSite, link.toSite].sort());
    const reverse = pairs.get(key);
    pairs.set(key, {
      ...link,
      rttMillis: reverse?.rttMillis === null ? null : link.rttMillis,
      bytesPerSecond: link.bytesPerSecond + (reverse?.bytesPerSecond ?? 0),
    });
  }
  return [...pairs.values()];
}

/**
 * @param {Overview} overview
 * @param {string} selectedName empty if no site is selected
 */
function chooseLinks(overview, selectedName) {
  const downNames = new Set(
    overview.sites.filter((site) => site.reachableCount === 0).map((site) => site.name),
  );
  /** @type {(link: Link) => number} */
  const getPriority = (link) =>
    link.rttMillis === null && !downNames.has(link.toSite) ? Number.MAX_VALUE : link.bytesPerSecond;
  return mergeDirections(overview.links)
    .filter((link) => ["", link.fromSite, link.toSite].includes(selectedName))
    .sort((first, second) => getPriority(second) - getPriority(first))
    .slice(0, MAX_LINK_COUNT);
}

/**
 * @param {Overview} overview
 * @param {string} selectedName
 * @param {Site | undefined} hotSite
 */
export function renderSiteMap(overview, selectedName, hotSite) {
  const positions = new Map(
    overview.sites.map((site, index) => {
      const angle = (2 * Math.PI * index) / overview.sites.length - Math.PI / 2;
      const scale = overview.sites.length === 1 ? 0 : 1;
      return [
        site.name,
        {
          x: WIDTH / 2 + scale * (WIDTH / 2 - 90) * Math.cos(angle),
          y: HEIGHT / 2 + scale * (HEIGHT / 2 - 48) * Math.sin(angle),
          angle,
        },
      ];
    }),
  );
  const links = chooseLinks(overview, selectedName);
  const maxRate = Math.max(1, ...links.map((link) => link.bytesPerSecond));
  const lines = [];
  const labels = [];
  for (const link of links) {
    const [from, to] = [positions.get(link.fromSite), positions.get(link.toSite)];
    if (from && to) {
      const roundTrip = link.rttMillis === null ? "no answer" : formatMillis(link.rttMillis);
      const title = createSvgElement(
        "title",
        {},
        `${link.fromSite} ↔ ${link.toSite}: ${roundTrip}, ${formatBitRate(link.bytesPerSecond)}`,
      );
      lines.push(
        createSvgElement(
          "line",
          {
            x1: from.x,
            y1: from.y,
            x2: to.x,
            y2: to.y,
            class: link.rttMillis === null ? "link cut" : "link",
            "stroke-width": 1 + (5 * link.bytesPerSecond) / maxRate,
          },
          title,
        ),
      );
      if (links.length <= MAX_LABELED_LINK_COUNT) {
        labels.push(
          createSvgElement(
            "text",
            { x: 0.56 * from.x + 0.44 * to.x, y: 0.56 * from.y + 0.44 * to.y, class: "link-label" },
            roundTrip,
          ),
        );
      }
    }
  }
  const circles = [...positions.values()].map((position, index) => {
    const site = overview.sites[index];
    return renderSite(site, position, overview, site.name === selectedName, site === hotSite);
  });
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, class: "site-map" },
    ...lines,
    ...labels,
    ...circles,
  );
}

/**
 * @param {Site} site
 * @param {Position} position
 * @param {Overview} overview
 * @param {boolean} isSelected
 * @param {boolean} isHot
 */
function renderSite(site, { x, y, angle }, overview, isSelected, isHot) {
  const share = sumOperations(site.load) / (sumOperations(overview.load) || 1);
  const isDense = overview.sites.length > 12;
  const radius = isDense ? 7 + 20 * Math.sqrt(share) : 24 + 22 * Math.sqrt(share);
  const isDown = site.reachableCount === 0;
  const hasProblem = overview.problems.some((problem) => problem.site === site.name);
  const classNames = [
    "site",
    isHot && "hot",
    isDown && "down",
    hasProblem && "impaired",
    isSelected && "selected",
  ];
  const summary = `${site.name}: ${site.reachableCount} of ${site.nodeCount} nodes answer, ${formatNumber(isDown ? null : sumOperations(site.load))} operations/s`;
  return createSvgElement(
    "a",
    {
      href: formatChangedRoute({ site: isSelected ? "" : site.name }),
      class: classNames.filter(Boolean).join(" "),
    },
    createSvgElement("title", {}, summary),
    createSvgElement("circle", { cx: x, cy: y, r: radius }),
    createSvgElement(
      "text",
      isDense
        ? { x: x + (radius + 17) * Math.cos(angle), y: y + (radius + 11) * Math.sin(angle), class: "outer" }
        : { x, y: y - 7, class: "name" },
      site.name,
    ),
    (!isDense || radius > 16) &&
      createSvgElement(
        "text",
        { x, y: isDense ? y : y + 9 },
        isDown ? "no answer" : `${Math.round(share * 100)}%`,
      ),
  );
}
