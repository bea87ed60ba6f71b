// Polls status.json once a second. Everything reaches the page as text, never as markup.

const POLL_MILLIS = 1000;
const TIMEOUT_MILLIS = 3000;
const POINTS = 60;
const SVG = "http://www.w3.org/2000/svg";

const count = (value) => Math.round(value).toLocaleString("en");
const millis = (micros) => `${(micros / 1000).toFixed(2)} ms`;

function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${(bytes / 1024 ** power).toFixed(power === 0 ? 0 : 1)} ${units[power]}`;
}

function element(tag, text = "") {
  return Object.assign(document.createElement(tag), { textContent: text });
}

const byId = (id) => document.getElementById(id);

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
  chart("Mean commit time", millis, mean("commit_micros", "commits")),
  chart("Conflicts a second, this node", count, rate("conflicts")),
  chart("Syncs a second, this node", count, rate("syncs")),
  chart("Mean sync time", millis, mean("sync_micros", "syncs")),
];

function fillTable(id, rows, whenEmpty) {
  const filled = rows.map((cells) => cells.map((cell) => element("td", cell)));
  const none = Object.assign(element("td", whenEmpty), { className: "none", colSpan: 5 });
  byId(id).replaceChildren(
    ...(filled.length > 0 ? filled : [[none]]).map((cells) => {
      const row = element("tr");
      row.append(...cells);
      return row;
    }),
  );
}

function showState(text, mood) {
  Object.assign(byId("state"), { textContent: text, className: `badge ${mood}` });
  document.querySelector("main").classList.toggle("stale", mood === "bad");
}

function roleOf(member, leader) {
  const role = member.node === leader ? "leader" : member.voter ? "voter" : "learner";
  return member.draining ? `${role}, draining` : role;
}

function show(status) {
  const { node, members, shards, waiting, gauges } = status;
  document.title = `Keelson node ${node}`;
  byId("node").textContent = `node ${node}`;
  showState(...(waiting.length === 0 ? ["Ready", "good"] : ["Waiting", "warn"]));
  byId("summary").textContent = [
    `Database ${status.identity}`,
    `commit ${count(status.commitNumber)}`,
    `${count(gauges.client_connections)} connected`,
    `${size(gauges.disk_used_bytes)} on disk, ${size(gauges.disk_free_bytes)} free`,
  ].join(" · ");
  byId("waiting").replaceChildren(...waiting.map((why) => element("li", `Node ${node} ${why}`)));

  const replicasOn = (id) => shards.filter((shard) => shard.replicas.includes(id)).length;
  fillTable(
    "nodes",
    members.map((m) => [m.node, m.address, m.zone, roleOf(m, status.leader), replicasOn(m.node)]),
    "This node has not joined a database yet",
  );
  fillTable(
    "shards",
    shards.map((s) => [s.shard, s.replicas.join(", "), s.moving ? `node ${s.moving}` : "", size(s.bytes)]),
    "None yet",
  );
  fillTable(
    "contended",
    status.contended.map((object) => [object.id, object.holder, count(object.conflicts)]),
    "No recent conflicts",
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

async function poll() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
    if (response.ok) {
      const status = await response.json();
      show(status);
      plot(status);
    } else {
      showState(await response.text(), "bad");
    }
  } catch {
    previous = null;
    showState("Not answering", "bad");
  }
  setTimeout(poll, POLL_MILLIS);
}

poll();
