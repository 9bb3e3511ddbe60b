// The URL's fragment holds the page and all its settings, so each view can be bookmarked.

export function getPageName() {
  return location.hash.slice(1).split("?")[0];
}

function getParameters() {
  return new URLSearchParams(location.hash.split("?")[1]);
}

/** @param {string} name */
export function getParameter(name) {
  return getParameters().get(name) ?? "";
}

/** Returns the arguments of a list that the node filters and cuts. */
export function getListArguments() {
  return { filter: getParameter("filter"), offset: Math.max(0, Number(getParameter("offset")) | 0) };
}

/**
 * @param {string} pageName
 * @param {Record<string, string>} parameters those that are empty are left out
 */
export function formatRoute(pageName, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ""));
  return query.size === 0 ? `#${pageName}` : `#${pageName}?${query}`;
}

/** @param {Record<string, string>} changes */
export function formatChangedRoute(changes) {
  return formatRoute(getPageName(), { ...Object.fromEntries(getParameters()), ...changes });
}
