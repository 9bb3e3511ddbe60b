// Formats measurements. A missing one is a dash.

import { getNowMillis } from "./api.js";

/** @typedef {(value: number | null | undefined) => string} Formatter */

/** @type {Formatter} */
export const formatNumber = (value) =>
  typeof value === "number"
    ? value.toLocaleString("en", {
        maximumFractionDigits: Math.abs(value) < 1 ? 2 : Math.abs(value) < 10 ? 1 : 0,
      })
    : "–";

/**
 * @param {Record<string, number>} sizesByUnit in ascending order
 * @returns {Formatter}
 */
function createUnitFormatter(sizesByUnit) {
  const units = Object.entries(sizesByUnit);
  return (value) => {
    if (typeof value !== "number") {
      return "–";
    }
    const [unit, size] = units.findLast(([, unitSize]) => value >= unitSize) ?? units[0];
    return `${formatNumber(value / size)}\u00a0${unit}`;
  };
}

export const formatBytes = createUnitFormatter({ B: 1, kB: 1e3, MB: 1e6, GB: 1e9, TB: 1e12 });
export const formatMillis = createUnitFormatter({ ms: 1, s: 1e3, min: 6e4, h: 36e5, d: 864e5 });

/** Takes bytes per second. */
export const formatBitRate = createUnitFormatter({ "kbit/s": 125, "Mbit/s": 125e3, "Gbit/s": 125e6 });

/** @type {Formatter} */
export const formatAge = (epochMillis) =>
  formatMillis(
    typeof epochMillis === "number" ? Math.max(0, Math.round(getNowMillis() - epochMillis)) : null,
  );

/** @param {string} constant the name of a Java enum constant */
export function formatConstant(constant) {
  return constant.toLowerCase().replaceAll("_", " ");
}
