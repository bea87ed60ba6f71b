package dev.keelson.bench.oo7;

import dev.keelson.bench.ship.Part;

/** What an operation saw: how many atomic parts, and a sum over their contents in any order. */
record Answer(long parts, long checksum) {
  static final Answer NONE = new Answer(0, 0);

  Answer plusPart(int id, int x, int y) {
    return new Answer(parts + 1, checksum + Part.weight(Part.weight(Part.weight(id) + x) + y));
  }

  Answer plusLength(long length) {
    return new Answer(parts, checksum + length);
  }
}
