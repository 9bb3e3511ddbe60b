import { getNowMillis } from "./api.js";
import { createElement } from "./dom.js";

/** @import {Formatter} from "./format.js" */

const HEIGHT_PIXELS = 150;
const MIN_WINDOW_SECONDS = 60;
const MAX_WINDOW_SECONDS = 600;

/** A longer time without a sample is drawn as a gap. */
const MAX_GAP_SECONDS = 15;

/** A line chart of one value for reads and one for commits, over the last ten minutes. */
export class TimeChart {
  element = createElement("div", "chart");

  /** @type {{seconds: number, reads: number | null, commits: number | null}[]} */
  #samples = [];
  #plot;

  /** @param {Formatter} formatValue */
  constructor(formatValue) {
    const axis = { stroke: "#7b8494", grid: { stroke: "#7b849426", width: 1 }, ticks: { show: false } };
    /** @type {(seconds: number | null) => string} */
    const formatTime = (seconds) =>
      seconds === null ? "–" : new Date(seconds * 1000).toLocaleTimeString("en-GB");
    /** @type {(label: string, color: string) => import("uplot").Series} */
    const defineSeries = (label, color) => ({
      label,
      stroke: color,
      fill: `${color}18`,
      width: 2,
      points: { size: 3 },
      value: (_, value) => formatValue(value),
    });
    this.#plot = new uPlot(
      {
        width: 400,
        height: HEIGHT_PIXELS,
        cursor: { y: false, drag: { x: false } },
        scales: {
          x: {
            range: () => {
              const endSeconds = getNowMillis() / 1000;
              return [
                Math.min(this.#samples[0]?.seconds ?? endSeconds, endSeconds - MIN_WINDOW_SECONDS),
                endSeconds,
              ];
            },
          },
          y: { range: (_, _min, max) => [0, max * 1.15 || 1] },
        },
        axes: [
          { ...axis, size: 28, space: 90, values: (_, ticks) => ticks.map(formatTime) },
          { ...axis, size: 62, values: (_, ticks) => ticks.map((tick) => formatValue(tick)) },
        ],
        series: [
          { value: (_, seconds) => formatTime(seconds) },
          defineSeries("Reads", "#3574e0"),
          defineSeries("Commits", "#e0793c"),
        ],
      },
      [[], [], []],
      this.element,
    );
    new ResizeObserver(() => {
      if (this.element.clientWidth > 0) {
        this.#plot.setSize({ width: this.element.clientWidth, height: HEIGHT_PIXELS });
      }
    }).observe(this.element);
  }

  /**
   * @param {number | null} reads
   * @param {number | null} commits
   */
  addSample(reads, commits) {
    const seconds = getNowMillis() / 1000;
    const samples = this.#samples.filter(
      (sample) => sample.seconds > seconds - MAX_WINDOW_SECONDS && sample.seconds < seconds,
    );
    const lastSeconds = samples.at(-1)?.seconds ?? seconds;
    if (seconds - lastSeconds > MAX_GAP_SECONDS) {
      samples.push({ seconds: lastSeconds + 1, reads: null, commits: null });
    }
    samples.push({ seconds, reads, commits });
    this.#samples = samples;
    this.#plot.setData([
      samples.map((sample) => sample.seconds),
      samples.map((sample) => sample.reads),
      samples.map((sample) => sample.commits),
    ]);
  }
}
