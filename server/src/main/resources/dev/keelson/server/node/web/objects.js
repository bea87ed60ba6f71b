// Shows the roots, or one object with its history and, for a table, a search, now or as of a commit.

import { byId, count, element, fillTable, quiet, size, visible } from "./page.js";
import { fetchHistory, fetchObjects, fetchRoots, fieldsOf, hex, objectLink, ROOT_BUCKETS, typeOf } from "./stored.js";
import { DEFINITION, findMembers, indexesOf } from "./tables.js";

const BATCH = 100;
const SHOWN_BYTES = 64;
const SHOWN_CHARS = 2000;
const OPEN_DEPTH = 2;
const OPEN_ENTRIES = 12;

const query = new URLSearchParams(location.search);
const typed = (name) => query.get(name)?.trim() ?? "";

/** A number may be pasted as a page or a spreadsheet prints it. Null if the text is none. */
const numberIn = (text) => (/^#?(\d+|\d{1,3}([,.'\s]\d{3})+)$/.test(text) ? text.replace(/\D/g, "") : null);

const at = numberIn(typed("at"));

function showProblem(error, where = "problem") {
  Object.assign(byId(where), { textContent: error.message, hidden: false });
}

/** The references on the page that still lack their targets' types. */
const untyped = [];

function reference(target) {
  const label = quiet("");
  untyped.push([Number(target), label]);
  return element("span", objectLink(target, at), " ", label);
}

async function addTypes() {
  while (untyped.length > 0) {
    const batch = untyped.splice(0, BATCH);
    // The links work without their types.
    const objects = await fetchObjects(batch.map(([target]) => target), at).catch(() => []);
    const types = new Map(objects.map((object) => [object.id, typeOf(object)]));
    batch.forEach(([target, label]) => label.replaceChildren(visible(types.get(target) ?? "")));
  }
}

/** Its content is made only once it is opened, since an object may have millions of parts. */
function folded(summary, makeContent, open) {
  const details = Object.assign(element("details", element("summary", summary)), { open });
  const fill = () => details.append(makeContent());
  if (open) fill();
  else details.addEventListener("toggle", () => (fill(), addTypes()), { once: true });
  return details;
}

function render(item, depth) {
  if (item.entries) {
    const { kind, entries } = item;
    const summary = quiet(kind === "record" ? `${count(entries.length)} fields` : `${kind} of ${count(entries.length)}`);
    const open = depth <= OPEN_DEPTH && entries.length <= OPEN_ENTRIES;
    return entries.length === 0 ? summary : folded(summary, () => renderEntries(entries, depth), open);
  } else if (item.bytes) {
    const digits = element("code");
    const more = inParts(item.bytes, SHOWN_BYTES, (part) => digits.append(`${hex(part, " ")} `));
    return element("span", quiet(`${size(item.bytes.length)}: `), digits, more);
  } else if ("text" in item) {
    const whole = () => element("q", item.text);
    return item.text.length > SHOWN_CHARS ? folded(quiet(`text of ${count(item.text.length)} characters`), whole, false) : whole();
  }
  return "reference" in item ? reference(item.reference) : element("code", String(item.literal));
}

/** Shows the first items, and returns a button that doubles their number. */
function inParts(items, first, show) {
  const more = element("button", "Show more");
  let shown = 0;
  const extend = () => {
    show(items.slice(shown, (shown += Math.max(first, shown))));
    more.hidden = shown >= items.length;
  };
  more.onclick = () => (extend(), addTypes());
  extend();
  return more;
}

function renderEntries(entries, depth) {
  const list = element("dl");
  const show = ([key, item]) => list.append(element("dt", String(key)), element("dd", render(item, depth + 1)));
  return element("div", list, inParts(entries, BATCH, (part) => part.forEach(show)));
}

async function showRoots() {
  const roots = await fetchRoots(at);
  const show = () => {
    const found = roots.filter(([name]) => name.toLowerCase().includes(byId("find").value.trim().toLowerCase()));
    byId("roots-note").textContent = found.length > BATCH ? `The first ${BATCH} of ${count(found.length)}.` : "";
    fillTable("roots", found.slice(0, BATCH).map(([name, target]) => [name, reference(target)]), roots.length > 0 ? "No root matches" : "No roots");
    addTypes();
  };
  byId("find").oninput = show;
  show();
  byId("roots-section").hidden = false;
}

async function showObject(id) {
  const [object] = await fetchObjects([id], at, true);
  if (!object) throw new Error(`Object ${id} ${at ? `did not exist at commit ${at}` : "does not exist"}.`);
  byId("title").append(visible(`${typeOf(object)} #${object.id}`));
  document.title = byId("title").textContent;
  byId("version").append(`${object.deleted ? "Deleted" : "Written"} by commit ${object.commit}. `);
  if (at) byId("version").append(`This is the database as of commit ${at}. `, objectLink(object.id, null, "Show the newest"));
  if (object.bytes) {
    const entries = fieldsOf(object.bytes)?.entries;
    byId("value").append(entries ? renderEntries(entries, 0) : render({ bytes: object.bytes }));
  }
  byId("object-section").hidden = false;
  if (typeOf(object) === DEFINITION) await showSearch(object).catch(showProblem);
  addTypes();
  await showHistory(object, [], null);
}

async function showSearch(table) {
  const indexes = indexesOf(table.bytes);
  const fields = byId("search").elements;
  fields.by.append(...indexes.map(({ path }) => new Option(path, path, false, path === query.get("by"))));
  fields.namedItem("id").value = table.id;
  fields.at.value = at ?? "";
  fields.key.value = query.get("key") ?? "";
  byId("search").hidden = indexes.length === 0;
  if (!query.has("by")) return;
  const index = indexes.find(({ path }) => path === query.get("by"));
  if (!index) throw new Error(`No index of the table begins with “${query.get("by")}”.`);
  const members = await findMembers(index, query.get("key") ?? "", String(table.readAt), BATCH + 1);
  byId("members-note").textContent = members.length > BATCH ? `The first ${BATCH}. The command keelson query lists them all.` : "";
  fillTable("members", members.slice(0, BATCH).map((id) => [reference(id)]), "No member has this key");
  byId("members-section").hidden = false;
}

const timeOf = (millis) => (millis ? new Date(millis).toISOString().slice(0, 19).replace("T", " ") : "–");

async function showHistory(object, later, through) {
  const { versions, earlier } = await fetchHistory(object.id, through);
  const all = [...later, ...versions];
  const commitCell = ({ commit, deleted, readableAt }) => {
    const text = deleted ? `${commit}, deleted` : String(commit);
    return commit === object.commit ? element("strong", text) : objectLink(object.id, readableAt, text);
  };
  fillTable("history", all.map((v) => [commitCell(v), timeOf(v.millis), v.author ?? "–", v.message ?? "", v.edits?.join(", ") ?? ""]), "None is kept");
  byId("expired").hidden = earlier !== "expired";
  byId("earlier").hidden = earlier !== "more";
  byId("earlier").onclick = () => showHistory(object, all, String(all.at(-1).commit - 1)).catch((error) => showProblem(error, "earlier-problem"));
  byId("earlier-problem").hidden = true;
  byId("history-section").hidden = false;
}

/** As for keelson get, a root's exact name comes before an id. */
async function idOf(name) {
  const root = query.has("byId") ? null : (await fetchRoots(at)).find(([other]) => other === name);
  const id = root?.[1] ?? numberIn(name.trim());
  if (!id) throw new Error(`No root is named “${name}”. Give a root's name, or an object's id such as 4160.`);
  return id;
}

async function showPage() {
  if (typed("at") && !at) throw new Error(`“${typed("at")}” is no commit. Give a commit's number, or nothing for the newest.`);
  if (!query.get("id")) return showRoots();
  const id = await idOf(query.get("id"));
  if (ROOT_BUCKETS.includes(Number(id))) throw new Error(`Id ${id} is Keelson's own, and holds part of the list of roots.`);
  return showObject(id);
}

// Also after Back, when the browser keeps what was typed last.
addEventListener("pageshow", () => {
  for (const input of byId("summary").querySelectorAll("input")) input.value = query.get(input.name) ?? "";
});
showPage().catch(showProblem);
