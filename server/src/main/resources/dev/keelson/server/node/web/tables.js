// Finds a table's members by the first value of a key, as TableKey and TableNodeCodec store it.

import { fetchObjects, fieldsOf, Input } from "./stored.js";

export const DEFINITION = "Table<Definition>";

// Each value of a key begins with one of these.
const [MEMBER, FALSE, TRUE, NEGATIVE, ZERO, POSITIVE, TEXT, REFERENCE] = [0, 2, 3, 5, 6, 7, 10, 11];
const SCRAMBLE = 0x9e3779b97f4a7c15n;

const named = (record) => Object.fromEntries(record.entries);
const items = (list) => list.entries.map(([, item]) => item);
const bigEndian = (number) => Array.from({ length: 8 }, (_, i) => Number(BigInt.asUintN(8, number >> BigInt(56 - 8 * i))));
const idBytes = (tag, id) => [tag, ...bigEndian(((id & ~63n) * SCRAMBLE) | (id & 63n))];

/** The complete indexes that can be searched, one for each first field. */
export function indexesOf(definition) {
  const indexes = items(named(fieldsOf(definition)).indexes).map(named)
    .filter(({ kind, state, fields }) => ["PLAIN", "UNIQUE"].includes(kind.text) && state.text === "READY" && fields.entries.length > 0)
    .map(({ fields, roots }) => {
      const all = items(fields).map(named);
      const [{ path, order, type }] = all;
      return { path: path.text, order: order.text, type: type?.text, all, roots: items(roots).map((root) => root.reference) };
    });
  return indexes.filter((index, i) => indexes.findIndex((other) => other.path === index.path) === i)
    .map((index) => ({ ...index, isAmbiguous: indexes.some((other) => areRivals(index.all, other.all)) }));
}

/** Whether two indexes have the same fields with other types, so that one key finds other members in each. */
function areRivals(one, other) {
  return one.length === other.length && one.every(({ path }, i) => path.text === other[i].path.text)
    && one.some(({ order, type }, i) => order.text !== other[i].order.text || differ(type?.text, other[i].type?.text));
}

const differ = (...types) => types[0] !== types[1] && types.every((type) => type && type !== "UNSTATED");

/** The ids of up to so many members whose first value is the one that was typed, all as of one commit. */
export async function findMembers(index, text, commit, most) {
  if (index.isAmbiguous) throw new Error(`The table has indexes of several types on ${index.path}, so only a program can search it.`);
  const value = valueBytes(index, text);
  const found = new Set();
  const visit = async (id) => {
    const { height, keys, refs } = named(fieldsOf((await fetchObjects([id], commit, true))[0].bytes));
    const ids = items(refs).map((ref) => ref.reference);
    const orders = unpack(keys.bytes, ids).map((key) => compareStart(key, value));
    for (let i = 0; i < ids.length && found.size < most; i++) {
      if (height.literal === 0n) {
        if (orders[i] === 0) found.add(ids[i]);
      } else if ((i === 0 || orders[i] <= 0) && (i + 1 === ids.length || orders[i + 1] >= 0)) {
        await visit(ids[i]);
      }
    }
  };
  await visit(index.roots[value.reduce((stripe, byte) => (10 * stripe + byte) % index.roots.length, 0)]);
  return [...found];
}

function unpack(packed, ids) {
  const input = new Input(Uint8Array.from(packed), 0);
  let key = [];
  return ids.map((id) => {
    const [shared, rest] = [input.item(), input.item()].map((item) => Number(item.literal));
    return (key = [...key.slice(0, shared), ...input.take(rest >> 1), ...(rest & 1 ? idBytes(MEMBER, id) : [])]);
  });
}

/** 0 if the key begins with the value. */
function compareStart(key, value) {
  const at = value.findIndex((byte, i) => byte !== key[i]);
  return at < 0 ? 0 : (key[at] ?? -1) - value[at];
}

function valueBytes({ path, order, type }, text) {
  const expect = (pattern, wanted) => {
    const match = pattern.exec(text.trim());
    if (!match) throw new Error(`Give ${wanted} for ${path}, and not “${text}”.`);
    return match;
  };
  if (order === "NONE") return idBytes(REFERENCE, BigInt(expect(/^#?(\d{1,18})$/, "an object's id")[1]));
  if (order === "TIME") throw new Error(`This page cannot search by a time. Use keelson query for ${path}.`);
  switch (type) {
    case "TEXT": return textBytes(order === "UUID" ? text.trim().toLowerCase() : text);
    case "FLAG": return [expect(/^(true|false)$/, "true or false")[0] === "true" ? TRUE : FALSE];
    case "EXACT": case "FLOAT": case "DOUBLE": return numberBytes(rounded(expect(DECIMAL, "a number, such as -1.5,")[0], type));
    default: throw new Error(`The index on ${path} is from release 0.5.0, and does not say whether it holds text or numbers.`);
  }
}

function textBytes(text) {
  const units = text.split("").map((unit) => unit.charCodeAt(0));
  return [TEXT, ...units.flatMap((unit) => (unit <= 1 || unit >= 0xff ? [unit <= 1 ? 1 : 0xff, unit >> 8, unit & 0xff] : [unit])), 0];
}

const DECIMAL = /^([-+]?)(?=\.?\d)(\d*)\.?(\d*)(?:e([-+]?\d{1,9}))?$/i;

/** The digits of the key: all of a whole float or double, and otherwise the fewest that tell it. */
function rounded(text, type) {
  if (type === "EXACT") return text;
  const real = type === "FLOAT" ? Math.fround(Number(text)) : Number(text);
  if (!Number.isFinite(real)) throw new Error(`${text} is too large for this field.`);
  if (real !== 0 && Math.abs(real) < 1e-322) return real.toExponential(1); // Java prints at least two digits.
  return String(Number.isInteger(real) ? BigInt(real) : real);
}

function numberBytes(text) {
  const [, sign, whole, fraction, exponent] = DECIMAL.exec(text);
  const significant = (whole + fraction).replace(/^0+/, "");
  if (significant === "") return [ZERO];
  const places = BigInt(significant.length - fraction.length + Number(exponent ?? 0));
  const digits = [...significant.replace(/0+$/, "")].map((digit) => digit.charCodeAt(0));
  const bytes = [...bigEndian(places + (1n << 63n)), ...digits, 0];
  return sign === "-" ? [NEGATIVE, ...bytes.map((byte) => byte ^ 0xff)] : [POSITIVE, ...bytes];
}
