package dev.keelson.bench.ship;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The bytes of one object: a header for the checks, then random bytes.
 *
 * <pre>
 *  0  seal             makes all 64-bit words add up to the weight of the object's number
 *  8  version          how often the object has been written
 * 12  run              the run that wrote it last
 * 16  writes in run    how often that run has written it
 * 20  witness version  what the last writer's commit made the version of ...
 * 24  witness          ... this other object
 * </pre>
 *
 * <p>A small value is the seal alone. It has never been written.
 */
public final class Part {
  public static final int MIN_BYTES = 40;
  public static final int SMALL_BYTES = 8;

  private static final int VERSION = 8;
  private static final int RUN = 12;
  private static final int WRITES_IN_RUN = 16;
  private static final int WITNESS_VERSION = 20;
  private static final int WITNESS = 24;
  static final int BODY = 32;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Part() {}

  static int roundedSize(int bytes) {
    return Math.max(MIN_BYTES, bytes & -Long.BYTES);
  }

  /** An odd number that looks random and differs between objects. */
  public static long weight(long object) {
    long mixed = (object + 1) * 0x9E3779B97F4A7C15L;
    return ((mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L) | 1;
  }

  /** Reads every byte, and says whether they are a whole value of this object. */
  public static boolean isIntact(byte[] value, int length, long object) {
    return sum(value, length) == weight(object);
  }

  /** Like {@link #isIntact}. It also clears the header's room behind a small value. */
  public static boolean checkAndPad(byte[] buffer, int length, long object) {
    if (length == SMALL_BYTES) {
      Arrays.fill(buffer, SMALL_BYTES, BODY, (byte) 0);
    }
    return length >= 0 && length <= buffer.length && isIntact(buffer, length, object);
  }

  public static int version(byte[] value) {
    return (int) INT.get(value, VERSION);
  }

  public static int writesInRun(byte[] value, int run) {
    return (int) INT.get(value, RUN) == run ? (int) INT.get(value, WRITES_IN_RUN) : 0;
  }

  public static long witness(byte[] value) {
    return (long) LONG.get(value, WITNESS);
  }

  /** The least version of the witness that a reader of this value may see; 0 if never written. */
  public static int witnessVersion(byte[] value) {
    return (int) INT.get(value, WITNESS_VERSION);
  }

  /** Turns a value's header into that of its next version, and seals the value. */
  public static void advance(byte[] value, long object, int run, long witness, int witnessVersion) {
    setVersion(value, version(value) + 1);
    countWrites(value, run, 1);
    INT.set(value, WITNESS_VERSION, witnessVersion);
    LONG.set(value, WITNESS, witness);
    seal(value, object);
  }

  static byte[] small(long object) {
    byte[] value = new byte[SMALL_BYTES];
    seal(value, object);
    return value;
  }

  static void countWrites(byte[] value, int run, int writes) {
    INT.set(value, WRITES_IN_RUN, writesInRun(value, run) + writes);
    INT.set(value, RUN, run);
  }

  static void setVersion(byte[] value, int version) {
    INT.set(value, VERSION, version);
  }

  static void initialize(byte[] value, long object, boolean compressible, RandomGenerator random) {
    // While its version is 0 the witness means nothing, so it is as random as the body.
    scramble(value, WITNESS, BODY, random);
    fillBody(value, compressible, random);
    seal(value, object);
  }

  /** The second half of a compressible value repeats one word. */
  static void fillBody(byte[] value, boolean compressible, RandomGenerator random) {
    int repeatFrom = compressible ? Math.max(BODY, (value.length / 2) & -Long.BYTES) : value.length;
    scramble(value, BODY, repeatFrom, random);
    long word = compressible ? random.nextLong() : 0;
    for (int at = repeatFrom; at < value.length; at += Long.BYTES) {
      LONG.set(value, at, word);
    }
  }

  static void scramble(byte[] value, int from, int to, RandomGenerator random) {
    for (int at = from; at < to; at += Long.BYTES) {
      LONG.set(value, at, random.nextLong());
    }
  }

  static void seal(byte[] value, long object) {
    LONG.set(value, 0, 0L);
    LONG.set(value, 0, weight(object) - sum(value, value.length));
  }

  private static long sum(byte[] value, int length) {
    long sum = 0;
    for (int word = 0; word < length / Long.BYTES; word++) {
      sum += (long) LONG.get(value, word * Long.BYTES);
    }
    return sum;
  }
}
