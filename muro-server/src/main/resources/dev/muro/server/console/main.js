// The login, the navigation and the periodic refresh of the current page.

/** @import {Identity} from "./api.js" */
/** @import {Child} from "./dom.js" */
import { callApi, hasToken, LoginError, storeToken } from "./api.js";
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

/**
 * `loadPage` fetches the data, and returns the function that renders it.
 *
 * @type {{name: string, title: string, loadPage: () => Promise<() => Child[]>}[]}
 */
const PAGES = [
  { name: "overview", title: "Overview", loadPage: loadOverview },
  { name: "nodes", title: "Nodes", loadPage: loadNodes },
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
  const content = createElement("div", "content");
  let refreshNumber = 0;
  let timer = 0;

  async function refreshPage() {
    clearTimeout(timer);
    const ownNumber = ++refreshNumber;
    try {
      const renderContent = await getPage().loadPage();
      if (ownNumber === refreshNumber) {
        setChildren(content, ...renderContent()).classList.remove("stale");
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
    if (ownNumber === refreshNumber) {
      timer = window.setTimeout(refreshUnlessBusy, REFRESH_INTERVAL_MILLIS);
    }
  }

  // A hidden tab asks no node. A refresh would discard a selection, a click or the keyboard's focus.
  function refreshUnlessBusy() {
    if (
      !isLive.checked ||
      document.hidden ||
      getSelection()?.isCollapsed === false ||
      content.querySelector(":active, :focus-visible")
    ) {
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
  const logout = createElement("button", { onclick: () => callApi("logout").finally(endLogin) }, "Log out");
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
