/** @import {Job} from "./api.js" */
/** @import {Column} from "./data-table.js" */
/** @import {Severity} from "./dom.js" */
import { callApi, getNowMillis } from "./api.js";
import { defineNumberColumn, filterRows, renderList } from "./data-table.js";
import { createBadge, createBar, createCard, createElement } from "./dom.js";
import { formatAge, formatMillis } from "./format.js";

/** @type {Record<string, Severity | undefined>} */
const SEVERITIES = { running: "info", succeeded: "good", failed: "critical", cancelled: "neutral" };

/**
 * @param {Job} job
 * @param {"Pause" | "Resume" | "Cancel"} command
 */
function createJobButton(job, command) {
  const onclick = () => {
    if (command !== "Cancel" || confirm(`Cancel the ${job.kind} job ${job.name}?`)) {
      callApi("job", { jobId: job.id, command }).then(
        () => dispatchEvent(new HashChangeEvent("hashchange")),
        (error) => alert(error.message),
      );
    }
  };
  return createElement("button", { onclick }, command);
}

/** @param {Job} job */
function describeState(job) {
  return job.state === "running" && job.error !== null ? "stalled" : job.state;
}

/** @type {Column<Job>[]} */
const COLUMNS = [
  { title: "Job", getValue: (job) => String(job.id) },
  { title: "Kind", getValue: (job) => job.kind },
  {
    title: "Name",
    className: "text",
    getValue: (job) => job.name,
    renderCell: (job) => [job.name, createElement("div", "error", job.error)],
  },
  {
    title: "State",
    getValue: describeState,
    renderCell: (job) => createBadge(describeState(job), SEVERITIES[describeState(job)] ?? "warning"),
  },
  {
    title: "Progress",
    getValue: (job) => job.fractionCompleted,
    // An archive has no end.
    renderCell: (job) =>
      job.kind === "archive" && job.fractionCompleted === 1 ? "–" : createBar(job.fractionCompleted),
  },
  defineNumberColumn(
    "Started",
    (job) => job.startMillis,
    (millis) => `${formatAge(millis)} ago`,
  ),
  defineNumberColumn("Duration", (job) => (job.endMillis ?? getNowMillis()) - job.startMillis, formatMillis),
  {
    title: "Actions",
    className: "number",
    renderCell: (job) =>
      (job.state === "running" || job.state === "paused") && [
        createJobButton(job, job.state === "running" ? "Pause" : "Resume"),
        createJobButton(job, "Cancel"),
      ],
  },
];

export async function loadJobs() {
  const { jobs, backupMillis } = await callApi("jobs");
  jobs.sort(
    (first, second) =>
      Number(second.endMillis === null) - Number(first.endMillis === null) ||
      second.startMillis - first.startMillis,
  );
  return () => [
    backupMillis === null
      ? createElement(
          "div",
          "alert warning",
          "None of the listed jobs is a completed backup. Take one with muro backup.",
        )
      : createElement(
          "div",
          "alert info",
          `The last backup has every commit until ${formatAge(backupMillis)} ago.`,
        ),
    createCard(
      "Jobs, unfinished ones first",
      renderList(COLUMNS, filterRows(COLUMNS, jobs), "No job has run yet."),
    ),
  ];
}
