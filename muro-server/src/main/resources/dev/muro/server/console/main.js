// The login, the navigation and the periodic refresh of the current page.

/** @import {Identity} from "./api.js" */
/** @import {Child} from "./dom.js" */
import { callApi, hasToken, LoginError, storeToken } from "./api.js";
import { loadCapacity } from "./capacity-page.js";
import { createElement, createNote, setChildren } from "./dom.js";
import { loadJobs } from "./jobs-page.js";
import { loadMoves } from "./moves-page.js";
import { loadNodes } from "./nodes-page.js";
import { loadOverview } from "./overview-page.js";
import { formatChangedRoute, formatRoute, getPageName, getParameter } from "./route.js";
import { loadSessions } from "./sessions-page.js";
import { loadStatements } from "./statements-page.js";
import { loadTables } from "./tables-page.js";

const REFRESH_INTERVAL_MILLIS = 2500;
const FILTER_DELAY_MILLIS = 200;

/** A page is marked as outdated while its request has taken longer. */
const SLOW_REPLY_MILLIS = 5000;

const SCROLLING_ELEMENTS = ".data-table, pre";

/**
 * `loadPage` fetches the data, and returns the function that renders it.
 *
 * @type {{name: string, title: string, loadPage: () => Promise<() => Child[]>}[]}
 */
const PAGES = [
  { name: "overview", title: "Overview", loadPage: loadOverview },
  { name: "nodes", title: "Nodes", loadPage: loadNodes },
  { name: "capacity", title: "Capacity", loadPage: loadCapacity },
  { name: "tables", title: "Tables", loadPage: loadTables },
  { name: "moves", title: "Moves", loadPage: loadMoves },
  { name: "statements", title: "Statements", loadPage: loadStatements },
  { name: "sessions", title: "Sessions", loadPage: loadSessions },
  { name: "jobs", title: "Jobs", loadPage: loadJobs },
];

function createBrand() {
  return createElement("div", "brand", createElement("img", { src: "icon.svg", alt: "" }), "Muro Ledger");
}

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Reloading discards all that the previous login has fetched. */
function endLogin() {
  storeToken(null);
  location.reload();
}

/** Forgets the token at once, since the node may not answer. */
function logOut() {
  callApi("logout").catch(() => {});
  endLogin();
}

function showLogin(message = "") {
  const user = createElement("input", { name: "user", autocomplete: "username", required: true });
  const password = createElement("input", {
    name: "password",
    type: "password",
    autocomplete: "current-password",
    required: true,
  });
  const failure = createElement("div", { className: "alert critical", role: "alert" }, message || null);
  const form = createElement(
    "form",
    "card login",
    createBrand(),
    createElement("label", "", "User", user),
    createElement("label", "", "Password", password),
    failure,
    createElement("button", "primary", "Log in"),
    createNote("Use a database role. A new cluster's user and password are in its cluster.json."),
  );
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      storeToken(await callApi("login", { user: user.value, password: password.value }));
      showConsole(await callApi("identity"));
    } catch (error) {
      setChildren(failure, getMessage(error));
    }
  };
  setChildren(document.body, form);
  user.focus();
}

/** @param {Identity} identity */
function showConsole(identity) {
  const pages = PAGES.filter((page) => identity.isSuperuser || page.name === "sessions");
  const getPage = () => pages.find((page) => page.name === getPageName()) ?? pages[0];
  const navigation = createElement("nav", "");
  const heading = createElement("h1", "");
  const filter = createElement("input", { type: "search", placeholder: "Filter", ariaLabel: "Filter" });
  const isLive = createElement("input", { type: "checkbox", checked: true });
  const updateTime = createNote();
  const failure = createElement("div", { className: "alert critical", role: "alert" });
  const pause = createElement("div", { className: "alert warning", role: "status" });
  const content = createElement("div", "content");
  let renderedRoute = "";
  let refreshNumber = 0;
  let timer = 0;

  /**
   * Keeps the horizontal positions, unless the route has changed.
   *
   * @param {Child[]} children
   */
  function replaceContent(children) {
    const listScrollers = () => [...content.querySelectorAll(SCROLLING_ELEMENTS)];
    const positions = renderedRoute === location.hash ? listScrollers().map((each) => each.scrollLeft) : [];
    renderedRoute = location.hash;
    setChildren(content, ...children).classList.remove("stale");
    listScrollers().forEach((element, index) => {
      element.scrollLeft = positions[index] ?? 0;
    });
  }

  /** @param {string} reason */
  function markOutdated(reason) {
    if (pause.textContent !== reason) {
      setChildren(pause, reason);
    }
  }

  async function refreshPage() {
    clearTimeout(timer);
    const ownNumber = ++refreshNumber;
    const slowReplyTimer = window.setTimeout(() => {
      if (ownNumber === refreshNumber) {
        markOutdated("This node is slow to answer, so the data below is outdated.");
      }
    }, SLOW_REPLY_MILLIS);
    try {
      const renderContent = await getPage().loadPage();
      if (ownNumber === refreshNumber) {
        replaceContent(renderContent());
        setChildren(failure);
        setChildren(updateTime, `Updated ${new Date().toLocaleTimeString("en-GB")}`);
      }
    } catch (error) {
      if (error instanceof LoginError) {
        endLogin();
      } else if (ownNumber === refreshNumber) {
        setChildren(failure, `Cannot refresh: ${getMessage(error)}`);
        content.classList.add("stale");
      }
    }
    clearTimeout(slowReplyTimer);
    if (ownNumber === refreshNumber) {
      setChildren(pause);
      timer = window.setTimeout(refreshUnlessBusy, REFRESH_INTERVAL_MILLIS);
    }
  }

  // A hidden tab asks no node. A refresh would discard a selection, a click or the keyboard's focus.
  function refreshUnlessBusy() {
    const selection = getSelection();
    const isInUse =
      (selection?.isCollapsed === false && selection.getRangeAt(0).intersectsNode(content)) ||
      content.querySelector(":focus-visible") !== null;
    if (!isLive.checked || document.hidden || isInUse || content.querySelector(":active")) {
      markOutdated(
        isLive.checked && isInUse
          ? "Paused: the data below is not refreshed while it has a selection or the keyboard's focus."
          : "",
      );
      timer = window.setTimeout(refreshUnlessBusy, FILTER_DELAY_MILLIS);
    } else {
      refreshPage();
    }
  }

  function showRoute() {
    const current = getPage();
    if (heading.textContent !== current.title) {
      setChildren(content, createElement("p", "empty", "Loading…"));
    }
    document.title = `${current.title} · Muro Ledger`;
    setChildren(heading, current.title);
    setChildren(
      navigation,
      ...pages.map((page) =>
        createElement(
          "a",
          { href: formatRoute(page.name), ariaCurrent: page === current ? "page" : null },
          page.title,
        ),
      ),
    );
    filter.value = getParameter("filter");
    filter.hidden = current.name === "overview";
    refreshPage();
  }

  filter.oninput = () => {
    history.replaceState(null, "", formatChangedRoute({ filter: filter.value, offset: "" }));
    clearTimeout(timer);
    refreshNumber++;
    timer = window.setTimeout(refreshPage, FILTER_DELAY_MILLIS);
  };
  const logout = createElement("button", { onclick: logOut }, "Log out");
  setChildren(
    document.body,
    createElement(
      "header",
      "",
      createBrand(),
      navigation,
      createElement("span", "", `${identity.user} at ${identity.nodeName}`),
      logout,
    ),
    createElement(
      "main",
      "",
      createElement(
        "div",
        "toolbar",
        heading,
        filter,
        updateTime,
        createElement("label", "", isLive, "Live"),
      ),
      pause,
      failure,
      content,
    ),
  );
  window.onhashchange = showRoute;
  showRoute();
}

if (hasToken()) {
  callApi("identity").then(showConsole, (error) => showLogin(getMessage(error)));
} else {
  showLogin();
}
