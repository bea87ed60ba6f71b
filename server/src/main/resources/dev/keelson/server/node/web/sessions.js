// The status page's tables of workstations and of the objects that they contend for.

import { duration } from "./latency.js";
import { byId, count, element, fillTable, getJson } from "./page.js";
import { fetchHistory, fetchObjects, objectLink, typeOf } from "./stored.js";

const POLL_MILLIS = 5000; // Workstations report no more often.
const FIRST_ROWS = 15;
const SHOWN_WRITERS = 5;

const perSecond = (name) => ({ usage }) => (usage[name] * 1000) / (usage.millis || 1);
const rate = (value) => (value < 100 ? value.toFixed(1) : count(value));
const share = (microsPerSecond) => `${Math.round(microsPerSecond / 1e4)}%`;
const time = (micros) => duration(micros || NaN);

const COLUMNS = [
  { title: "Name", value: (w) => w.name },
  { title: "Address", value: (w) => w.address },
  { title: "Release", value: (w) => w.release },
  { title: "Node", value: (w) => String(w.node) },
  { title: "Tx/s", value: perSecond("transactions"), format: rate },
  { title: "Updates/s", value: perSecond("updates"), format: rate },
  { title: "Reruns/s", value: perSecond("reruns"), format: rate },
  { title: "Misses/s", value: perSecond("misses"), format: rate },
  { title: "Mean call", value: ({ usage }) => usage.callMicros / (usage.calls || 1), format: time },
  { title: "Slowest", value: ({ usage }) => usage.slowestCallMicros, format: time },
  { title: "Waits", value: perSecond("callMicros"), format: share },
  { title: "For reservations", value: perSecond("reservationMicros"), format: share },
];

const collator = new Intl.Collator("en", { numeric: true });
let sessions = { workstations: [], unanswered: [] };
let sortedBy = COLUMNS.at(-2);
let rows = FIRST_ROWS;

function showWorkstations() {
  const wanted = byId("find").value.trim().toLowerCase();
  const { value, format } = sortedBy;
  const found = sessions.workstations
    .filter((w) => [w.name, w.address, w.release].some((text) => text.toLowerCase().includes(wanted)))
    .sort((a, b) => (format ? value(b) - value(a) : collator.compare(value(a), value(b))));
  const total = (name) => rate(found.map(perSecond(name)).reduce((sum, one) => sum + one, 0));
  byId("totals").textContent = [
    `${count(found.length)} of ${count(sessions.workstations.length)} sessions.`,
    `Each second: ${total("transactions")} transactions, ${total("updates")} updates, ${total("reruns")} reruns.`,
    ...sessions.unanswered.map((why) => `Missing: ${why}.`),
  ].join(" ");
  fillTable(
    "workstations",
    found.slice(0, rows).map((w) => COLUMNS.map((column) => (column.format ?? String)(column.value(w)))),
    wanted ? "None matches" : "None connected",
  );
  byId("more").hidden = found.length <= rows;
  for (const column of COLUMNS) {
    column.heading.ariaSort = column !== sortedBy ? null : format ? "descending" : "ascending";
  }
}

/** An object keeps its type for life. */
const types = new Map();

async function typeAndWriters(id) {
  try {
    if (!types.has(id)) types.set(id, typeOf((await fetchObjects([id], null, true))[0]));
    const writers = [...new Set((await fetchHistory(id)).versions.flatMap((version) => version.author ?? []))];
    return [types.get(id), writers.slice(0, SHOWN_WRITERS).join(", ") + (writers.length > SHOWN_WRITERS ? ", …" : "")];
  } catch {
    return [types.get(id) ?? "–", "–"]; // The counts need no quorum, and are worth showing alone.
  }
}

async function contendedRow({ id, conflicts, waits, waitMicros, holder }) {
  return [objectLink(id), ...(await typeAndWriters(id)), holder, count(conflicts), count(waits), duration(waitMicros / waits)];
}

async function poll() {
  try {
    if (!document.hidden) {
      sessions = await getJson("sessions.json");
      showWorkstations();
      fillTable("contended", await Promise.all(sessions.contended.map(contendedRow)), "No recent conflicts or waits");
    }
  } catch (error) {
    byId("totals").textContent = `Out of date: ${error.message}`;
  }
  setTimeout(poll, POLL_MILLIS);
}

const redrawAfter = (change) => () => {
  change();
  showWorkstations();
};

for (const column of COLUMNS) {
  const button = Object.assign(element("button", column.title), { onclick: redrawAfter(() => (sortedBy = column)) });
  column.heading = byId("headings").appendChild(element("th", button));
}
byId("find").oninput = redrawAfter(() => (rows = FIRST_ROWS));
byId("more").onclick = redrawAfter(() => (rows *= 4));
poll();
