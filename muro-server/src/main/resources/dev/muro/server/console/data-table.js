// Tables with at most one page of rows in the document, however long their list is.

/** @import {Page} from "./api.js" */
/** @import {Child} from "./dom.js" */
/** @import {Formatter} from "./format.js" */
import { createElement, createLink } from "./dom.js";
import { formatNumber } from "./format.js";
import { formatChangedRoute, getListArguments, getParameter } from "./route.js";

/**
 * `getValue` is for sorting and filtering, and is also the cell unless there is a `renderCell`.
 *
 * @template T
 * @typedef {{title: string, className?: string, getValue?: (row: T) => string | number,
 *   renderCell?: (row: T) => Child | Child[]}} Column
 */

/** As in ConsoleApi.java. */
const PAGE_ROW_COUNT = 50;

const COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * @template T
 * @param {string} title
 * @param {(row: T) => number | null | undefined} getNumber
 * @param {Formatter} formatValue
 * @returns {Column<T>}
 */
export function defineNumberColumn(title, getNumber, formatValue = formatNumber) {
  return {
    title,
    className: "number",
    getValue: (row) => getNumber(row) ?? -1,
    renderCell: (row) => formatValue(getNumber(row)),
  };
}

/**
 * Returns the rows that have the route's filter in a text column.
 *
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 */
export function filterRows(columns, rows) {
  const filter = getParameter("filter").trim().toLowerCase();
  return rows.filter((row) =>
    columns.some((column) => {
      const value = column.getValue?.(row);
      return typeof value === "string" && value.toLowerCase().includes(filter);
    }),
  );
}

/**
 * Sorts `rows` by the route's column, numbers in descending order, and shows the route's page.
 *
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 * @param {string} emptyText
 */
export function renderList(columns, rows, emptyText) {
  const getValue = columns.find((column) => column.title === getParameter("sort"))?.getValue;
  const sorted = getValue
    ? rows.toSorted((first, second) => {
        const [left, right] = [getValue(first), getValue(second)];
        return typeof left === "number" ? Number(right) - left : COLLATOR.compare(left, String(right));
      })
    : rows;
  const { offset } = getListArguments();
  return renderPage(
    columns,
    { rows: sorted.slice(offset, offset + PAGE_ROW_COUNT), totalCount: rows.length },
    emptyText,
  );
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {Page<T>} page
 * @param {string} emptyText
 */
export function renderPage(columns, page, emptyText) {
  if (page.totalCount === 0) {
    return createElement("p", "empty", getParameter("filter") ? "Nothing matches the filter." : emptyText);
  }
  const headers = columns.map(({ title, className = "", getValue }) =>
    createElement(
      "th",
      title === getParameter("sort") && getValue ? `${className} sorted` : className,
      getValue ? createLink(formatChangedRoute({ sort: title, offset: "" }), title) : title,
    ),
  );
  const rows = page.rows.map((row) =>
    createElement(
      "tr",
      "",
      ...columns.map(({ className = "", renderCell, getValue }) =>
        createElement("td", className, ...[renderCell ? renderCell(row) : String(getValue?.(row))].flat()),
      ),
    ),
  );
  return createElement(
    "div",
    "data-table",
    createElement(
      "table",
      "",
      createElement("thead", "", createElement("tr", "", ...headers)),
      createElement("tbody", "", ...rows),
    ),
    page.rows.length < page.totalCount && renderPager(page.totalCount),
  );
}

/** @param {number} totalCount */
function renderPager(totalCount) {
  const offset = Math.min(getListArguments().offset, totalCount);
  const end = Math.min(offset + PAGE_ROW_COUNT, totalCount);
  return createElement(
    "div",
    "pager",
    offset > 0 &&
      createLink(formatChangedRoute({ offset: String(Math.max(0, offset - PAGE_ROW_COUNT)) }), "Previous"),
    `${formatNumber(Math.min(offset + 1, end))}–${formatNumber(end)} of ${formatNumber(totalCount)}`,
    end < totalCount && createLink(formatChangedRoute({ offset: String(end) }), "Next"),
  );
}
