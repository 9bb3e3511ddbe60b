/** index.html loads the chart library as a classic script. */
declare const uPlot: typeof import("uplot");
