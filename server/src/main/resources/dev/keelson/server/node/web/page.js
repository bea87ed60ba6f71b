// What the pages share. Everything reaches a page as text, never as markup.

export const byId = (id) => document.getElementById(id);
export const count = (value) => Math.round(value).toLocaleString("en");

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${(bytes / 1024 ** power).toFixed(power === 0 ? 0 : 1)} ${units[power]}`;
}

/** Characters that have no shape, look like a space, or change the direction of others. */
const INVISIBLE = /((?![ \n])[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}])/u;

/** The text with each invisible character's code in its place, so that different keys look different. */
export function visible(text) {
  const code = (char) => `U+${char.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`;
  const parts = document.createDocumentFragment();
  text.split(INVISIBLE).forEach((part, i) => parts.append(i % 2 === 0 ? part : element("mark", code(part))));
  return parts;
}

/** An element with this content, which is text and other elements. */
export function element(tag, ...content) {
  const made = document.createElement(tag);
  made.append(...content.map((part) => (typeof part === "string" && INVISIBLE.test(part) ? visible(part) : part)));
  return made;
}

export const quiet = (text) => Object.assign(element("span", text), { className: "quiet" });

export function fillTable(id, rows, whenEmpty) {
  const filled = rows.map((cells) => element("tr", ...cells.map((cell) => element("td", cell))));
  const none = Object.assign(element("td", whenEmpty), { className: "none", colSpan: 12 });
  byId(id).replaceChildren(...(filled.length > 0 ? filled : [element("tr", none)]));
}

/** Throws the node's own words if it refuses. */
export async function getJson(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
