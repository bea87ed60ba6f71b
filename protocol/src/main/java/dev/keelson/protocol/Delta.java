package dev.keelson.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two values of an object: the new length, the length of the tail that they
 * share, then runs of (bytes to keep, bytes to put in their place). It is short when bytes were
 * changed in place anywhere, or inserted or removed in one stretch.
 */
public final class Delta {
  /** A run of changed bytes ends where this many agree again. */
  private static final int AGREEMENT_BYTES = 4;

  private Delta() {}

  /** The delta from one value to the other, or null if it would not save at least half. */
  public static byte @Nullable [] between(byte[] from, byte[] to) {
    int tail = from.length == to.length ? 0 : sharedTail(from, to);
    int end = to.length - tail;
    int shared = Math.min(end, from.length);
    Output out = new Output();
    out.writeVarLong(to.length);
    out.writeVarLong(tail);
    for (int at = 0; at < end; ) {
      int keep = Arrays.mismatch(from, at, shared, to, at, shared);
      int start = keep < 0 ? shared : at + keep;
      int stop = start;
      int most = start + to.length / 2 - out.size();
      while (stop < end && stop <= most && !agree(from, to, stop, shared)) {
        // A long run is crossed in growing strides, so that a rewritten value costs little.
        stop = Math.min(end, stop + 1 + (stop - start) / 64);
      }
      if (stop > most) {
        return null;
      }
      out.writeVarLong(start - at);
      out.writeBytes(to, start, stop - start);
      at = stop;
    }
    return out.toArray();
  }

  /** The length of the value that the delta makes. */
  public static int lengthOf(byte[] delta) {
    return new Input(delta, 0, delta.length).readBelow(Limits.OBJECT_BYTES + 1);
  }

  /** The value that the delta makes of the older one. */
  public static byte[] apply(byte[] from, byte[] delta) {
    return apply(from, delta, false);
  }

  /** The same, but it may change the older value's array and return that. */
  public static byte[] applyOver(byte[] from, byte[] delta) {
    return apply(from, delta, true);
  }

  private static byte[] apply(byte[] from, byte[] delta, boolean mayReuse) {
    Input in = new Input(delta, 0, delta.length);
    int length = in.readBelow(Limits.OBJECT_BYTES + 1);
    int tail = in.readBelow(Math.min(length, from.length) + 1L);
    byte[] to = mayReuse && length == from.length ? from : Arrays.copyOf(from, length);
    System.arraycopy(from, from.length - tail, to, length - tail, tail);
    for (int at = 0; in.remaining() > 0; ) {
      at += in.readBelow(length - at + 1L);
      byte[] run = in.readBytes();
      if (run.length > length - at) {
        throw new MalformedException("a delta runs past its value");
      }
      System.arraycopy(run, 0, to, at, run.length);
      at += run.length;
    }
    return to;
  }

  private static boolean agree(byte[] from, byte[] to, int at, int shared) {
    int end = at + AGREEMENT_BYTES;
    return end <= shared && from[at] == to[at] && Arrays.equals(from, at, end, to, at, end);
  }

  private static int sharedTail(byte[] from, byte[] to) {
    int tail = 0;
    while (tail < Math.min(from.length, to.length)
        && from[from.length - 1 - tail] == to[to.length - 1 - tail]) {
      tail++;
    }
    return tail;
  }
}
