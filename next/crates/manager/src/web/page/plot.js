// The three plots, each of one sample a second.

import { amount, byId, bytes, element, fill, latency } from "./text.js";

const KINDS = ["reads", "writes"];
const LEFT = 54;
const TOP = 6;
const BOTTOM = 18;

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

// A scale has the values to mark, and places any value between 0 and 1.
function linear(values, base) {
  const max = Math.max(...values, base === 1024 ? 1 << 20 : 10);
  const unit = base ** Math.floor(Math.log(max) / Math.log(base));
  const decade = unit * 10 ** Math.floor(Math.log10(max / unit));
  const top = decade * [1, 2, 3, 4, 6, 8, 10].find((factor) => decade * factor >= max);
  return { marks: [0, top / 2, top], place: (value) => value / top };
}

function logarithmic(values) {
  const powers = values.filter((value) => value > 0).map(Math.log10);
  const low = powers.length ? Math.floor(Math.min(...powers)) : 2;
  const high = Math.max(low + 2, Math.ceil(Math.max(...powers)));
  const marks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
  return { marks, place: (value) => Math.max(0, Math.log10(value) - low) / (high - low) };
}

function draw(svg, history, fields, scaleOf, format) {
  const lines = KINDS.flatMap((kind) =>
    fields.map((field, index) => ({ stateClass: index ? `${kind} tail` : kind, values: history.map((it) => it[kind][field]) })),
  );
  const scale = scaleOf(lines.flatMap((line) => line.values));
  const [width, height] = [svg.clientWidth, svg.clientHeight];
  const minutes = Math.max(1, Math.ceil(history.length / 60));
  const x = (secondsAgo) => width - ((width - LEFT) * secondsAgo) / (60 * minutes);
  const y = (value) => height - BOTTOM - (height - BOTTOM - TOP) * scale.place(value);

  const grid = scale.marks.flatMap((mark) => [
    shape("line", { x1: LEFT, x2: width, y1: y(mark), y2: y(mark) }),
    shape("text", { x: LEFT - 7, y: y(mark) + 4, "text-anchor": "end" }, format(mark)),
  ]);
  const times = [
    shape("text", { x: LEFT, y: height - 2 }, `${minutes} min ago`),
    shape("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
  ];
  const paths = lines.map(({ stateClass, values }) => {
    const step = (value, index) =>
      `${(values[index - 1] ?? null) === null ? "M" : "L"}${x(values.length - 1 - index)},${y(value)}h0`;
    return shape("path", { class: stateClass, d: values.map((value, i) => (value === null ? "" : step(value, i))).join("") });
  });
  svg.replaceChildren(...grid, ...times, ...paths);

  const present = (kind) => fields.map((field) => history.at(-1)[kind][field]).filter((value) => value !== null);
  const latest = (kind) => present(kind).map(format).join(" · ") || "none";
  const key = (kind) => element("span", kind, element("i", "swatch"), kind, element("b", "", latest(kind)));
  fill(svg.previousElementSibling, ...KINDS.map(key));
  svg.setAttribute("aria-label", KINDS.map((kind) => `${kind} ${latest(kind)}`).join(", "));
}

export function showPlots(history) {
  if (!history.length) return;
  draw(byId("rate"), history, ["per_second"], (values) => linear(values, 1000), amount);
  draw(byId("data"), history, ["bytes_per_second"], (values) => linear(values, 1024), bytes);
  draw(byId("latency"), history, ["p50_us", "p99_us"], logarithmic, latency);
}
