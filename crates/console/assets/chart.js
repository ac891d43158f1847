// Draws one line for each region over a window of time.

import { getElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @import { Point } from "./types.js" */

const HEIGHT = 160;
const MARGIN = { top: 10, right: 8, bottom: 22, left: 42 };
const TICK_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact" });

/**
 * @param {string} id The id of the container.
 * @param {Record<string, Point[]>} history
 * @param {"buffered_count" | "local_p99_ms"} field
 * @param {{ endMs: number, lengthMs: number }} period
 */
export function drawChart(id, history, field, { endMs, lengthMs }) {
  const container = getElement(id);
  const width = container.clientWidth;
  const values = Object.values(history).flatMap((points) => points.map((it) => it[field] ?? 0));
  const step = chooseStep(Math.max(4, ...values) / 4);
  const max = step * Math.ceil(Math.max(4, ...values) / step);
  const [right, bottom] = [width - MARGIN.right, HEIGHT - MARGIN.bottom];
  /** @param {number} timeMs */
  const computeX = (timeMs) => right - ((endMs - timeMs) / lengthMs) * (right - MARGIN.left);
  /** @param {number} value */
  const computeY = (value) => bottom - (value / max) * (bottom - MARGIN.top);

  const label = container.previousElementSibling?.textContent ?? "";
  const svg = createShape("svg", { width, height: HEIGHT, role: "img", "aria-label": label });
  for (let value = 0; value <= max; value += step) {
    const y = computeY(value);
    svg.append(
      createShape("path", { class: "grid", d: `M${MARGIN.left} ${y}H${right}` }),
      createShape(
        "text",
        { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" },
        TICK_FORMAT.format(value),
      ),
    );
  }
  ["end", "middle", "middle", "start"].forEach((anchor, index) => {
    const timeMs = endMs - (index * lengthMs) / 3;
    svg.append(
      createShape(
        "text",
        { x: computeX(timeMs), y: HEIGHT - 5, "text-anchor": anchor },
        formatTime(timeMs),
      ),
    );
  });
  Object.values(history).forEach((points, index) => {
    const vertices = points.map(({ time_ms, [field]: value }) =>
      value === null ? null : `${computeX(time_ms).toFixed(1)} ${computeY(value).toFixed(1)}`,
    );
    svg.append(createShape("path", { class: `series series-${index}`, d: joinVertices(vertices) }));
  });
  container.replaceChildren(svg);
}

/**
 * Returns path data with a gap at each missing vertex. A vertex between two gaps becomes a dot.
 * @param {(string | null)[]} vertices
 */
function joinVertices(vertices) {
  return vertices
    .map((vertex, index) => vertex && (vertices[index - 1] ? `L${vertex}` : `M${vertex}h0`))
    .join("");
}

/**
 * Returns the smallest of 1, 2 and 5 times a power of ten that is at least `minStep`.
 * @param {number} minStep
 */
function chooseStep(minStep) {
  const power = 10 ** Math.floor(Math.log10(minStep));
  return power * ([1, 2, 5].find((factor) => factor * power >= minStep) ?? 10);
}

/**
 * @param {"svg" | "path" | "text"} tag
 * @param {Record<string, string | number>} attributes
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}
