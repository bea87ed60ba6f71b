// Reads objects from the node, and decodes roots and typed objects as Document's Javadoc has them.

import { element, getJson, size } from "./page.js";

export const ROOT_BUCKETS = Array.from({ length: 64 }, (_, slot) => 64 + slot);
const DOCUMENT_START = [0xd9, 0x4b, 0x45, 0x83];
const BREAK = 0xff;
const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export const atCommit = (at) => (at ? `&at=${encodeURIComponent(at)}` : "");

/** With byId, no root of that name stands in for the object. */
export function objectLink(id, at, text = `#${id}`) {
  return Object.assign(element("a", text), { href: `objects?id=${id}${atCommit(at)}&byId` });
}

/** Each object's id, commit, deleted, bytes, and the commit it was readAt. A large one has its bytes only if asked for whole. */
export async function fetchObjects(ids, at, whole = false) {
  const { objects, commit } = await getJson(`objects.json?ids=${encodeURIComponent(ids)}${atCommit(at)}${whole ? "&whole" : ""}`);
  return objects.map((object) => ({ ...object, readAt: commit, bytes: object.bytes === undefined ? null : fromBase64(object.bytes) }));
}

export const fetchHistory = (id, at) => getJson(`history.json?id=${encodeURIComponent(id)}${atCommit(at)}`);

/** Pairs of name and id, by name. */
export async function fetchRoots(at) {
  const roots = [];
  for (const bucket of (await fetchObjects(ROOT_BUCKETS, at)).filter((one) => !one.deleted)) {
    const input = new Input(bucket.bytes ?? (await fetchObjects([bucket.id], at, true))[0].bytes, 1);
    while (input.at < input.bytes.length) roots.push([utf8.decode(input.take(input.varint())), input.varint()]);
  }
  return roots.sort(([a], [b]) => a.localeCompare(b));
}

export function typeOf({ deleted, bytes, start }) {
  const readType = (input) => input.item().text;
  if (!bytes) return deleted ? "(deleted)" : (readDocument(fromBase64(start ?? ""), readType) ?? "(large)");
  return readDocument(bytes, readType) ?? `(${size(bytes.length)} of plain bytes)`;
}

/** Null for plain bytes. An item has one of text, literal, bytes, reference, or kind with entries. */
export const fieldsOf = (bytes) => readDocument(bytes, (input) => input.item() && input.item());

function readDocument(bytes, read) {
  try {
    return DOCUMENT_START.every((byte, i) => bytes[i] === byte) ? read(new Input(bytes, DOCUMENT_START.length + 1)) : null;
  } catch {
    return null; // Plain bytes that begin as a typed object does.
  }
}

function fromBase64(text) {
  const chars = atob(text);
  return new Uint8Array(chars.length).map((_, i) => chars.charCodeAt(i));
}

export const hex = (bytes, separator) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(separator);
const unsigned = (bytes) => BigInt(`0x0${hex(bytes, "")}`);

export class Input {
  constructor(bytes, at) {
    Object.assign(this, { bytes, at, view: new DataView(bytes.buffer) });
  }

  take(length) {
    if (this.at + length > this.bytes.length) throw new RangeError("The object ends early");
    return this.bytes.subarray(this.at, (this.at += length));
  }

  varint() {
    const [byte] = this.take(1);
    return byte < 0x80 ? byte : (byte & 0x7f) + 0x80 * this.varint();
  }

  /** The next item of CBOR. */
  item() {
    const [first] = this.take(1);
    const [major, info] = [first >> 5, first & 31];
    if (major === 7) return { literal: this.simple(info) };
    const argument = info < 24 ? BigInt(info) : info < 31 ? unsigned(this.take(1 << (info - 24))) : null;
    switch (major) {
      case 0: return { literal: argument };
      case 1: return { literal: -1n - argument };
      case 2: return { bytes: argument === null ? this.many(null, () => [...this.item().bytes]).flat() : this.take(Number(argument)) };
      case 3: return { text: argument === null ? this.many(null, () => this.item().text).join("") : utf8.decode(this.take(Number(argument))) };
      case 4: return { kind: "list", entries: this.many(argument, (index) => [index, this.item()]) };
      case 5: return { kind: "record", entries: this.many(argument, () => [Object.values(this.item())[0], this.item()]) };
      default: return tagged(Number(argument), this.item());
    }
  }

  /** Without a length, they end at a break. */
  many(length, read) {
    const items = [];
    while (length === null ? this.bytes[this.at] !== BREAK : items.length < length) items.push(read(items.length));
    this.take(length === null ? 1 : 0);
    return items;
  }

  simple(info) {
    if (info < 25) return { 20: "false", 21: "true", 22: "null", 23: "empty" }[info] ?? `simple ${info < 24 ? info : this.take(1)}`;
    const width = 1 << (info - 24);
    const value = this.view[`getFloat${8 * width}`](this.take(width).byteOffset);
    return Object.is(value, -0) ? "-0.0" : String(value).replace(/^-?\d+$/, "$&.0");
  }
}

function tagged(tag, item) {
  switch (tag) {
    case 2: return { literal: unsigned(item.bytes) };
    case 3: return { literal: -1n - unsigned(item.bytes) };
    case 4: return { literal: decimal(...item.entries.map(([, part]) => part.literal)) };
    case 39: return { reference: item.literal };
    case 258: return { ...item, kind: "set" };
    default: return item;
  }
}

function decimal(exponent, mantissa) {
  const places = Number(-exponent);
  if (places === 0) return mantissa;
  if (places < 0 || places > 100) {
    const shift = BigInt(String(mantissa).replace("-", "").length - 1);
    return `${String(mantissa).replace(/\d(?=\d)/, "$&.")}e${exponent + shift}`;
  }
  const digits = String(mantissa).replace("-", "").padStart(places + 1, "0");
  return `${mantissa < 0 ? "-" : ""}${digits.slice(0, -places)}.${digits.slice(-places)}`;
}
