import { duration, el, empty, moment, plural, svg } from "./dom.js";

const [width, height] = [720, 220];
const plot = { left: 52, right: width - 12, top: 10, bottom: height - 24 };
// Half of each span is a time that duration writes exactly.
const spansMS = [60_000, 120_000, 240_000, 600_000];

// latencyChart draws each second's quantiles. The scale is logarithmic, because a
// wait for a dead host's lease is a thousand times the usual time.
export function latencyChart({ points, since, now }) {
  if (points.length === 0) return empty(`This controller has served no write since ${moment(since)}.`);
  const samples = points.map((point) => ({ ...point, ago: Math.max(0, now - Date.parse(point.at)) }));
  const span = spansMS.find((span) => span >= samples[0].ago) ?? spansMS.at(-1);
  const decades = Math.max(2, Math.ceil(Math.log10(Math.max(...samples.map((sample) => sample.p99_ms)))));
  const x = (ago) => plot.right - (Math.min(ago, span) / span) * (plot.right - plot.left);
  const y = (ms) => plot.bottom - (Math.log10(Math.max(ms, 1)) / decades) * (plot.bottom - plot.top);

  const grid = Array.from({ length: decades + 1 }, (_, n) => [
    svg("line", { x1: plot.left, x2: plot.right, y1: y(10 ** n), y2: y(10 ** n) }),
    svg("text", { x: plot.left - 8, y: y(10 ** n) + 4, "text-anchor": "end" }, duration(10 ** n)),
  ]);
  const times = [[span, "start"], [span / 2, "middle"], [0, "end"]].map(([ago, anchor]) =>
    svg("text", { x: x(ago), y: height - 4, "text-anchor": anchor }, ago ? `${duration(ago)} ago` : "now"));

  // A second with no write breaks the line, and a second on its own is a dot.
  const follows = (i) => samples[i - 1]?.ago - samples[i]?.ago <= 1000;
  const line = (name) => {
    const at = samples.map((sample) => ({ cx: x(sample.ago).toFixed(1), cy: y(sample[`${name}_ms`]).toFixed(1) }));
    return svg("g", { class: name },
      svg("path", { d: at.map(({ cx, cy }, i) => `${follows(i) ? "L" : "M"}${cx} ${cy}`).join("") }),
      at.map((point, i) => !follows(i) && !follows(i + 1) && svg("circle", { ...point, r: 3.5 })));
  };

  const last = samples.at(-1);
  const caption = `Last busy second: ${plural(last.count, "change")}, p50 ${duration(last.p50_ms)}, p99 ${duration(last.p99_ms)}`;
  return [
    svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": caption }, grid, times, line("p99"), line("p50")),
    el("p", { class: "muted more" }, `${caption}. Counts the writes that this controller served.`),
  ];
}
