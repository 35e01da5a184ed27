// A line plot of the last two minutes.

import { createElement } from "./dom.js";

export const WINDOW_MS = 120_000;
const HEIGHT = 190;
const MARGIN = { left: 64, right: 14, top: 10, bottom: 22 };
const GRID_STEP_COUNT = 4;

/** Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`. */
function roundUpStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => magnitude * factor >= value);
}

/**
 * Draws `samples` into `container`. `series` maps a sample's field to its label. A null value
 * leaves a gap in the line.
 */
export function drawPlot(container, samples, series, formatValue) {
  const width = container.clientWidth;
  const fields = Object.keys(series);
  const latest = samples.at(-1);
  const values = samples.flatMap((sample) => fields.map((field) => sample[field] ?? 0));
  const step = roundUpStep(Math.max(GRID_STEP_COUNT, ...values) / GRID_STEP_COUNT);
  const scaleX = (ageMs) => MARGIN.left + (1 - ageMs / WINDOW_MS) * (width - MARGIN.left - MARGIN.right);
  const scaleY = (value) =>
    MARGIN.top + (1 - value / (step * GRID_STEP_COUNT)) * (HEIGHT - MARGIN.top - MARGIN.bottom);

  const label = Object.values(series).join(" and ");
  const plot = createElement("svg.plot", { height: HEIGHT, role: "img", "aria-label": label });
  for (let index = 0; index <= GRID_STEP_COUNT; index++) {
    const y = scaleY(index * step);
    plot.append(
      createElement("line", { x1: MARGIN.left, x2: scaleX(0), y1: y, y2: y }),
      createElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)));
  }
  for (let ageMs = 0; ageMs <= WINDOW_MS; ageMs += 30_000) {
    const position = { x: scaleX(ageMs), y: HEIGHT - 4, "text-anchor": "middle" };
    plot.append(createElement("text", position, ageMs === 0 ? "now" : `−${ageMs / 1000} s`));
  }
  const legend = createElement("div.legend");
  fields.forEach((field, seriesIndex) => {
    const commands = samples.map((sample, index) => {
      if (sample[field] == null) return "";
      const point = `${scaleX(latest.timeMs - sample.timeMs)} ${scaleY(sample[field])}`;
      return samples[index - 1]?.[field] == null ? `M${point}h0` : `L${point}`;
    });
    plot.append(createElement(`path.series-${seriesIndex}`, { d: commands.join("") }));
    const value = latest?.[field] == null ? "–" : formatValue(latest[field]);
    legend.append(createElement(`span.series-${seriesIndex}`, {}, `${series[field]} `, createElement("strong", {}, value)));
  });
  container.replaceChildren(legend, plot);
}
