// Uses the console in a headless browser, against a cluster that ConsoleTest.java has prepared.
// Arguments: the scenario, the console's URL, the name of the dead node, and that of the hot site.
// The screenshots go to target/console.

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import puppeteer from "puppeteer-core";

const MAX_ELEMENT_COUNT = 2000;
const OUTPUT_DIRECTORY = "target/console";

const [scenario, url, deadNodeName, hotSiteName] = process.argv.slice(2);
const executablePath = process.env.MURO_BROWSER ?? "";
const browser = await puppeteer.launch(
  /firefox/i.test(executablePath)
    ? { executablePath, browser: "firefox" }
    : {
        executablePath,
        args: [
          "--disable-gpu",
          "--disable-quic",
          "--disable-component-update",
          ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
        ],
      },
);
const page = await browser.newPage();

/** @type {unknown[]} */
const failures = [];
page.on("pageerror", (error) => failures.push(error));
page.on("request", (request) => request.url().startsWith(url) || failures.push(request.url()));
page.on("dialog", (dialog) => dialog.accept());

/**
 * Waits until an element of `selector` contains `text`, and optionally clicks it before a refresh replaces it.
 *
 * @param {string} selector
 * @param {string} text
 */
async function waitForText(selector, text, clicks = false) {
  await page
    .waitForFunction(
      (selector, text, clicks) => {
        const element = [...document.querySelectorAll(selector)].find((each) =>
          each.textContent?.includes(text),
        );
        if (clicks) {
          element?.dispatchEvent(new MouseEvent("click", { bubbles: true }));
        }
        return element !== undefined;
      },
      { polling: 50 },
      selector,
      text,
      clicks,
    )
    .catch(async () =>
      assert.fail(
        `no ${selector} contains "${text}" in:\n${await page.evaluate(() => document.body.textContent)}`,
      ),
    );
}

/** @type {(selector: string, text: string) => Promise<void>} */
const clickText = (selector, text) => waitForText(selector, text, true);

/** @param {string} name */
async function checkPage(name) {
  assert.equal(await page.$("main img"), null, "a user's text was parsed as HTML");
  assert.doesNotMatch(await page.evaluate(() => document.body.textContent), /undefined|NaN|\[object/);
  const elementCount = await page.evaluate(() => document.querySelectorAll("*").length);
  assert.ok(elementCount < MAX_ELEMENT_COUNT, `${name} has ${elementCount} elements`);
  await page.screenshot({ path: `${OUTPUT_DIRECTORY}/${scenario}-${name}.png` });
}

async function logIn() {
  await page.goto(url);
  await page.type("[name=user]", "muro");
  await page.type("[name=password]", "secre");
  await page.keyboard.press("Enter");
  await waitForText(".alert", "password authentication failed");
  await checkPage("login");
  await page.keyboard.type("t");
  await page.keyboard.press("Enter");
}

async function findDeadNode() {
  await waitForText(".alert", `Node ${deadNodeName} does not answer`);
  await checkPage("overview");
  await clickText("nav a", "Nodes");
  await waitForText("tbody tr:first-child", deadNodeName);
  await waitForText("tbody tr:first-child", "no answer");
  await checkPage("nodes");
}

async function runSmallClusterScenario() {
  await clickText("nav a", "Tables");
  await clickText("td a", "<img src=x>");
  await waitForText("tbody tr:nth-child(2)", "id >= 10 AND id < 20");
  await checkPage("fragments");
  await clickText("tbody tr:nth-child(2) a", "Why here?");
  await waitForText("td", "<img src=x>: id >= 10 AND id < 20");
  await waitForText("th", "Measured latency");
  await checkPage("moves");

  await clickText("nav a", "Statements");
  await clickText("td a", "max");
  await waitForText(".plan", "<img src=x>");
  await waitForText(".note", "estimates");
  await checkPage("plan");

  await clickText("nav a", "Jobs");
  await waitForText(".alert", "The last backup has every commit until");
  await clickText("td button", "Pause");
  await waitForText("td .badge", "paused");
  await clickText("td button", "Resume");
  await waitForText("td button", "Pause");
  await checkPage("jobs");
  await clickText("td button", "Cancel");
  await waitForText("td .badge", "cancelled");

  await clickText("nav a", "Sessions");
  await waitForText(".alert", "is idle in transaction, and blocks");
  await waitForText("tbody tr:nth-child(2)", "on <img src=x>");
  await checkPage("sessions");
  await page.type("[type=search]", "blocked");
  await waitForText("tbody tr:only-child", "DELETE FROM");
  await clickText("nav a", "Sessions");
  await clickText(".alert button", "Terminate");
  await waitForText(".empty", "No session runs a statement");

  // This click reloads the page, which can happen before `clickText` has returned its result.
  await waitForText("header > button", "Log out");
  await Promise.all([page.waitForNavigation(), page.click("header > button")]);
  await waitForText("button", "Log in");
}

async function runLargeClusterScenario() {
  await waitForText("tbody tr:first-child", "4,321");
  await clickText(".pager a", "Next");
  await waitForText(".pager", "51–100 of 1,000");

  await clickText("nav a", "Overview");
  await waitForText(".tile", `Hot site${hotSiteName}60%`);
  await waitForText(".tile", "Errors50/s");
  await waitForText("tbody tr:first-child", "12\u00a0ms");
  await clickText(".site.hot", hotSiteName);
  await waitForText("h2", `Links from ${hotSiteName}`);
  await checkPage("links");

  await clickText("nav a", "Capacity");
  await waitForText("td .badge.good", "3.1 ×");
  await waitForText("td .badge.critical", "0.9 ×");
  await checkPage("capacity");

  await clickText("nav a", "Tables");
  await clickText("td a", "accounts");
  await waitForText(".pager", "of 5,000");
  await waitForText(".alert", "may be outdated");
  await checkPage("fragments");
  await page.type("[type=search]", ">= 4321000");
  await waitForText("tbody tr:only-child", "id >= 4321000 AND id < 4322000");

  await clickText("nav a", "Moves");
  await waitForText("tbody tr:first-child", "reason 1999");
  await waitForText("td div", "a,b");
  await checkPage("moves");

  await clickText("nav a", "Sessions");
  await waitForText(".alert", "Session 19999 of teller at s0-1 is active, and blocks 15000");
  await waitForText(".alert", `No answer from ${deadNodeName}. Their sessions`);
  assert.equal(
    await page.evaluate(() => {
      getSelection()?.selectAllChildren(document.querySelector("td code") ?? document.body);
      const renderedText = getSelection()?.toString();
      getSelection()?.removeAllRanges();
      return renderedText;
    }),
    "SELECT 1 -- comment\n+ 1",
  );
  await checkPage("sessions");

  await clickText("nav a", "Jobs");
  await waitForText(".alert", "the system group is unavailable");
}

async function runCutOffScenario() {
  await waitForText(".alert", `This site, ${hotSiteName}, is cut off`);
  await waitForText(".tile", "Hot siteNone");
  await waitForText("tbody tr:last-child", "0 of 25––––––––––");
  await checkPage("overview");
}

/** Waits until a refresh has replaced the table. */
async function waitForRefresh() {
  const table = await page.$(".data-table");
  await page.waitForFunction((element) => !element?.isConnected, { polling: 50 }, table);
}

async function runRefreshScenario() {
  await page.setViewport({ width: 600, height: 900 });
  await page.$eval(".data-table", (table) => table.scrollTo(40, 0));
  await page.$eval(".brand", (brand) => getSelection()?.selectAllChildren(brand));
  await waitForRefresh();
  assert.equal(await page.$eval(".data-table", (table) => table.scrollLeft), 40);

  await page.evaluate(() => getSelection()?.selectAllChildren(document.querySelector("td") ?? document.body));
  await waitForText(".alert", "Paused");
  await page.evaluate(() => getSelection()?.removeAllRanges());
  await page.waitForFunction(() => !document.body.textContent?.includes("Paused"), { polling: 50 });

  await page.evaluate(() => Object.assign(window, { fetch: () => new Promise(() => {}) }));
  await waitForText(".alert", "This node is slow to answer");
  await Promise.all([page.waitForNavigation(), page.click("header > button")]);
  await waitForText("button", "Log in");
}

/** @type {Record<string, () => Promise<void>>} */
const SCENARIOS = {
  "small-cluster": runSmallClusterScenario,
  "large-cluster": runLargeClusterScenario,
  refresh: runRefreshScenario,
  "cut-off": runCutOffScenario,
};

try {
  mkdirSync(OUTPUT_DIRECTORY, { recursive: true });
  await page.setViewport({ width: 1280, height: 900 });
  await logIn();
  if (scenario !== "cut-off") {
    await findDeadNode();
  }
  await SCENARIOS[scenario]();
  assert.deepEqual(failures, [], "uncaught errors, or requests to other hosts");
} finally {
  await browser.close();
}
