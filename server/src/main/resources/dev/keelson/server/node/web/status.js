// Polls status.json, health.json and sites.json once a second.

import { duration, growth, latencyChart, percentile } from "./latency.js";
import { byId, count, element, fillTable, size } from "./page.js";

const POLL_MILLIS = 1000;
const TIMEOUT_MILLIS = 3000;
const HEALTH_TIMEOUT_MILLIS = 20000; // The node itself waits for frozen ones.
const SHOWN_NAMES = 20;
const POINTS = 60;
const SVG = "http://www.w3.org/2000/svg";

const millis = (micros) => `${(micros / 1000).toFixed(2)} ms`;

/** A figure with its last minute. `measure` takes a counter's growth and the seconds passed. */
function chart(title, format, measure) {
  const figure = element("output", "–");
  const plot = document.createElementNS(SVG, "svg");
  const line = plot.appendChild(document.createElementNS(SVG, "polyline"));
  plot.setAttribute("viewBox", `0 0 ${POINTS - 1} 1`);
  plot.setAttribute("preserveAspectRatio", "none");
  plot.setAttribute("aria-hidden", "true");
  byId("charts").appendChild(element("section")).append(element("h2", title), figure, plot);

  let values = [];
  return (grown, seconds) => {
    const value = measure(grown, seconds);
    const known = Number.isFinite(value);
    figure.textContent = known ? format(value) : "–";
    values = [...values, known ? value : 0].slice(-POINTS);
    const top = Math.max(...values) || 1;
    const first = POINTS - values.length;
    line.setAttribute("points", values.map((v, i) => `${first + i},${1 - v / top}`).join(" "));
  };
}

const rate = (name) => (grown, seconds) => grown(name) / seconds;
const mean = (total, events) => (grown) => grown(total) / grown(events);

const charts = [
  chart("Commits a second, whole cluster", count, rate("commitNumber")),
  chart("Commits a second, this node", count, rate("commits")),
  chart("Mean commit time, this node", millis, mean("commit_micros", "commits")),
  chart("Conflicts a second, this node", count, rate("conflicts")),
  chart("Syncs a second, this node", count, rate("syncs")),
  chart("Mean sync time, this node", millis, mean("sync_micros", "syncs")),
];

const MOODS = { healthy: "good", degraded: "warn", unavailable: "bad", unknown: "warn" };

function showState(text, mood, stale) {
  Object.assign(byId("state"), { textContent: text, className: `badge ${mood}` });
  document.querySelector("main").classList.toggle("stale", stale);
}

const HISTOGRAMS = { sync: ["sync"], commit: ["commit"], reservation: ["read_reservation", "write_reservation"] };
const latencyCharts = Object.entries(HISTOGRAMS).map(([id, names]) => [names, latencyChart(byId(id))]);
let lastLatencies = new Map();

function showReleases({ cluster_version, oldest_client, advice, clients }) {
  byId("version").textContent = [
    cluster_version && `Cluster version ${cluster_version}.`,
    oldest_client && `Clients need ${oldest_client} or later.`,
    advice,
  ].join(" ");
  const some = (names) => names.slice(0, SHOWN_NAMES).join(", ") + (names.length > SHOWN_NAMES ? ", …" : "");
  fillTable(
    "clients",
    clients.map(({ release, names }) => [release, some([...new Set(names)]), count(names.length)]),
    "None connected",
  );
}

function showHealth(health) {
  const before = lastLatencies;
  lastLatencies = new Map(health.nodes.map((m) => [m.node, m.latencies]));
  const bounds = health.latency_bounds_micros;
  const grown = (m, name) => growth(m.latencies[name], before.get(m.node)?.[name]);
  const recent = (m, name, share) => duration(percentile(grown(m, name), bounds, share));
  for (const [names, update] of latencyCharts) {
    update(health.nodes.flatMap((m) => names.map((name) => grown(m, name))), bounds, health.state !== "healthy");
  }
  showReleases(health.releases);
  showState(health.headline, MOODS[health.state], false);
  const lines = [...health.problems, ...health.activity];
  byId("waiting").replaceChildren(...lines.map((line) => element("li", line)));
  fillTable(
    "nodes",
    health.nodes.map((m) => [
      m.node,
      m.address,
      m.zone,
      m.release,
      m.node === health.leader ? "leader" : m.voter ? "voter" : "learner",
      m.condition + (m.draining ? ", draining" : "") +
        (m.maintenance_minutes ? `, maintenance for ${m.maintenance_minutes} min` : ""),
      m.measures.sessions ?? "–",
      recent(m, "sync", 0.99),
      recent(m, "commit", 0.99),
      recent(m, "peer_round_trip", 0.5),
      recent(m, "log_write", 0.5),
      m.replicas,
    ]),
    "This node has not joined a database yet",
  );
  health.nodes.forEach((m, row) => {
    byId("nodes").rows[row].className = m.condition === "up" ? "" : m.up ? "warn" : "bad";
  });
}

function showSites(sites) {
  byId("site-nodes").hidden = sites.length === 0;
  const figures = (s) => [
    s.round_trip_micros ? duration(s.round_trip_micros) : "–",
    count(s.workstations),
    size(s.disk_bytes),
    s.fetches ? `${Math.floor((100 * s.local_fetches) / s.fetches)}%` : "–",
  ];
  const state = (s) => (s.state === "up" ? [s.state, ...figures(s)] : [`${s.state}: ${s.trouble}`, "–", "–", "–", "–"]);
  fillTable("sites", sites.map((s) => [s.name, s.address, ...state(s)]), "None");
  sites.forEach((s, row) => {
    byId("sites").rows[row].className = s.state === "up" ? "" : "warn";
  });
}

function show(status) {
  const { node, shards, gauges } = status;
  document.title = `Keelson node ${node}`;
  byId("node").textContent = `node ${node}`;
  byId("summary").textContent = [
    `Database ${status.identity}`,
    `commit ${count(status.commitNumber)}`,
    `${count(gauges.client_connections)} connected`,
    `${size(gauges.disk_used_bytes)} on disk, ${size(gauges.disk_free_bytes)} free`,
  ].join(" · ");
  fillTable(
    "shards",
    shards.map((s) => [s.shard, s.replicas.join(", "), s.moving ? `node ${s.moving}` : "", size(s.bytes)]),
    "None yet",
  );
}

let previous = null;

function plot(status) {
  const totals = { ...status.counters, commitNumber: status.commitNumber };
  const uptime = status.gauges.jvm_uptime_millis;
  // After a restart the totals begin again.
  if (previous && uptime > previous.uptime) {
    const grown = (name) => totals[name] - previous.totals[name];
    charts.forEach((update) => update(grown, (uptime - previous.uptime) / 1000));
  }
  previous = { totals, uptime };
}

function showFailure(why) {
  previous = null;
  showState(why, "bad", true);
}

async function poll(path, timeoutMillis, use, onFailure = showFailure) {
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMillis) });
    if (response.ok) {
      use(await response.json());
    } else {
      onFailure(await response.text());
    }
  } catch {
    onFailure("Not answering");
  }
  setTimeout(poll, POLL_MILLIS, path, timeoutMillis, use, onFailure);
}

poll("health.json", HEALTH_TIMEOUT_MILLIS, showHealth);
poll("sites.json", HEALTH_TIMEOUT_MILLIS, showSites, (why) => fillTable("sites", [], why));
poll("status.json", TIMEOUT_MILLIS, (status) => {
  show(status);
  plot(status);
});
