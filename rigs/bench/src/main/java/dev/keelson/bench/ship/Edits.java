package dev.keelson.bench.ship;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Which bytes each write changes. That follows from the object's number and its new version alone,
 * so a reader on any machine can tell how far apart two versions are without having seen both.
 *
 * @param rewriteShare on a linked ship, the share of writes that replace a part. The others change
 *     one word. On a flat ship all replace it
 */
public record Edits(Ship ship, double rewriteShare) {
  /** A change of the deck plan replaces 100 bytes, rounded up. */
  private static final int PLAN_CHANGE_WORDS = 13;

  /** What usually differs in a header: the seal, two counts, and the low bytes of the witness. */
  private static final int HEADER_CHANGE_BYTES = 13;

  /** The first write also sets the run, and the rest of the witness. */
  private static final int FIRST_WRITE_BYTES = 10;

  /** What an added or deleted part changes in its head's list, on average. */
  private static final int LIST_CHANGE_BYTES = 6;

  /** Changes a part's or a deck plan's body for its next version. {@link Part#advance} follows. */
  public void apply(byte[] value, long object, RandomGenerator random) {
    int words = bodyWords(value.length);
    long choice = choice(object, Part.version(value) + 1);
    int changed = changedWords(object, choice, words);
    if (changed == words) {
      Part.fillBody(value, ship.compressible(), random);
    } else {
      int from = Part.BODY + firstWord(choice, changed, words) * Long.BYTES;
      Part.scramble(value, from, from + changed * Long.BYTES, random);
    }
  }

  /** How many bytes of an object of this length differ between two of its versions. */
  public int bytesBetween(long object, int length, int older, int newer) {
    int header = HEADER_CHANGE_BYTES + (older == 0 ? FIRST_WRITE_BYTES : 0);
    if (Ship.slotOf(object) == 0 && ship.isLinked(Ship.assemblyOf(object))) {
      return Math.min(length, header + LIST_CHANGE_BYTES * (newer - older));
    }
    if (older == 0 && ship.loadedSmall() && Ship.assemblyOf(object) >= ship.plans()) {
      return length;
    }
    int words = bodyWords(length);
    var differing = new BitSet(words);
    for (int version = newer; version > older && differing.nextClearBit(0) < words; version--) {
      long choice = choice(object, version);
      int changed = changedWords(object, choice, words);
      int first = firstWord(choice, changed, words);
      differing.set(first, first + changed);
    }
    return header + differing.cardinality() * Long.BYTES;
  }

  private int changedWords(long object, long choice, int words) {
    if (Ship.assemblyOf(object) < ship.plans()) {
      return Math.min(words, PLAN_CHANGE_WORDS);
    }
    return ship.layout() == Layout.FLAT || (choice >>> 40) < rewriteShare * (1 << 24) ? words : 1;
  }

  private static int firstWord(long choice, int changed, int words) {
    return (int) ((choice & Integer.MAX_VALUE) % (words - changed + 1));
  }

  private static long choice(long object, int version) {
    return new SplittableRandom(Part.weight(object) + version).nextLong();
  }

  private static int bodyWords(int length) {
    return (length - Part.BODY) / Long.BYTES;
  }
}
