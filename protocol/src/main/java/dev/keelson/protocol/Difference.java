package dev.keelson.protocol;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The way from older versions of an object to a newer one, in steps. A step is the number of the
 * version that it starts from, a checksum of the value that it makes, and a {@link Delta}. Steps
 * are joined by putting them one after another, so a holder may be any number of versions behind.
 *
 * <p>A step is applied only to the version that it names, and the checksum guards against a copy
 * that is not what its number says.
 */
public final class Difference {
  /** No steps. */
  public static final byte[] NONE = {};

  private Difference() {}

  /** One step from the version with this number, or {@link #NONE} if it would save little. */
  public static byte[] between(long baseNumber, byte[] base, byte[] value) {
    if (!(Delta.between(base, value) instanceof byte[] delta)) {
      return NONE;
    }
    Output out = new Output();
    out.writeVarLong(baseNumber);
    out.setInt(out.reserveInt(), checksum(value));
    out.writeBytes(delta, 0, delta.length);
    return out.size() < value.length ? out.toArray() : NONE;
  }

  /** The number of the version that a step starts from. */
  public static long baseOf(byte[] step) {
    return Step.read(new Input(step, 0, step.length)).base;
  }

  /** The length of the value that a step makes. */
  public static int lengthOf(byte[] step) {
    return Delta.lengthOf(Step.read(new Input(step, 0, step.length)).delta);
  }

  /**
   * The value that the steps make of a version, or null if none starts from it or the result is not
   * the sender's.
   */
  public static byte @Nullable [] apply(long number, byte[] value, byte[] steps) {
    Input in = new Input(steps, 0, steps.length);
    byte[] result = null;
    int expected = 0;
    while (in.remaining() > 0) {
      Step step = Step.read(in);
      expected = step.checksum;
      try {
        if (result != null) {
          result = Delta.applyOver(result, step.delta);
        } else if (step.base == number) {
          result = Delta.apply(value, step.delta);
        }
      } catch (MalformedException doesNotFit) {
        return null;
      }
    }
    return result != null && checksum(result) == expected ? result : null;
  }

  private static int checksum(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return (int) checksum.getValue();
  }

  private record Step(long base, int checksum, byte[] delta) {
    static Step read(Input in) {
      long base = in.readVarLong();
      int checksum = in.readByte() << 24 | in.readByte() << 16 | in.readByte() << 8 | in.readByte();
      return new Step(base, checksum, in.readBytes());
    }
  }
}
