// The whole cluster's latencies over time, from the growth of its nodes' histograms between polls.
const WINDOW_MILLIS = 120000;
const SVG = "http://www.w3.org/2000/svg";
const WIDTH = 340;
const HEIGHT = 150;
const LEFT = 48;
const BOTTOM = 18;

/** The axis is logarithmic, so that a stall does not flatten the usual figures. */
const GRID = [[100, "0.1 ms"], [1e3, "1 ms"], [1e4, "10 ms"], [1e5, "100 ms"], [1e6, "1 s"]];
const LOWEST = 100;
const HIGHEST = 3e6;

/** In microseconds, placed evenly within its bucket. NaN if nothing was counted. */
export function percentile(counts, bounds, share) {
  let rank = share * counts.reduce((sum, count) => sum + count, 0);
  for (const [bucket, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const from = bounds[bucket - 1] ?? 0;
      return from + (((bounds[bucket] ?? from) - from) * rank) / count;
    }
    rank -= count;
  }
  return NaN;
}

export function duration(micros) {
  if (!Number.isFinite(micros)) return "–";
  return micros >= 1e6 ? `${(micros / 1e6).toFixed(1)} s` : `${(micros / 1e3).toFixed(micros < 1e4 ? 1 : 0)} ms`;
}

/** What a node has counted since the last poll. After a restart its totals begin again. */
export function growth(now = [], before = []) {
  const grown = now.map((count, bucket) => count - (before[bucket] ?? NaN));
  return grown.every((count) => count >= 0) ? grown : [];
}

function shape(tag, attributes, text = "") {
  const node = document.createElementNS(SVG, tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  return Object.assign(node, { textContent: text });
}

const yOf = (micros) =>
  (HEIGHT - BOTTOM) *
  (1 - Math.log(Math.min(Math.max(micros, LOWEST), HIGHEST) / LOWEST) / Math.log(HIGHEST / LOWEST));

/** Returns a function that adds a point: each node's growth, and whether any node is in trouble. */
export function latencyChart(section) {
  const figure = section.querySelector("output");
  const plot = section.appendChild(shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": true }));
  let points = [];
  return (perNode, bounds, troubled) => {
    const counts = [...bounds, 0].map((_, bucket) => perNode.reduce((sum, one) => sum + (one[bucket] ?? 0), 0));
    const now = performance.now();
    const point = { at: now, troubled, p50: percentile(counts, bounds, 0.5), p99: percentile(counts, bounds, 0.99) };
    points = [...points, point].filter((one) => one.at > now - WINDOW_MILLIS);
    figure.textContent = `p50 ${duration(point.p50)} · p99 ${duration(point.p99)}`;

    const xOf = (at) => WIDTH - ((WIDTH - LEFT) * (now - at)) / WINDOW_MILLIS;
    const line = (name) =>
      shape("path", {
        class: name,
        d: points
          .map((one, i) => {
            const pen = Number.isFinite(points[i - 1]?.[name]) ? "L" : "M";
            return Number.isFinite(one[name]) ? `${pen}${xOf(one.at)},${yOf(one[name])}h0` : "";
          })
          .join(""),
      });
    const bands = points.flatMap((one, i) => {
      const x = xOf(points[i - 1]?.at ?? one.at);
      return one.troubled ? [shape("rect", { x, y: 0, width: xOf(one.at) - x, height: HEIGHT - BOTTOM })] : [];
    });
    plot.replaceChildren(
      ...bands,
      ...GRID.flatMap(([micros, label]) => [
        shape("line", { x1: LEFT, x2: WIDTH, y1: yOf(micros), y2: yOf(micros) }),
        shape("text", { x: LEFT - 6, y: yOf(micros) + 4, "text-anchor": "end" }, label),
      ]),
      shape("text", { x: LEFT, y: HEIGHT - 2 }, "2 minutes ago"),
      shape("text", { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" }, "now"),
      line("p50"),
      line("p99"),
    );
  };
}
