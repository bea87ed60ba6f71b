package dev.keelson.client.internal.work;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.Output;
import java.util.function.UnaryOperator;

/**
 * The stored form of a {@link Step}. Each step names its own format, since a release appends its
 * steps to those of an earlier one.
 *
 * <p>A step of format 1, from release 0.5.0, begins with the length of its basis, which is never 0.
 * Any later one begins with a 0 and its format. A step that needs nothing of format 3 is written in
 * format 2, so that release 0.7.0 can read it.
 */
final class StepCodec {
  private static final int FORMAT = 3;

  /** Is added to the format for a part of an alternative's rewrite. See {@link StepReader}. */
  private static final int PART = 64;

  /** A step, and how it was stored. */
  record Decoded(Step step, boolean isOfFirstFormat, boolean isPart) {}

  private final Codec<Step> current = Codec.of(Step.class);
  private final Codec<Step> first = current.at(FormatVersion.V0_5);
  private final Codec<Step> second = current.at(FormatVersion.V0_7);

  byte[] encode(Step step) {
    return encode(step, 0);
  }

  byte[] encodePart(Step step) {
    return encode(step, PART);
  }

  private byte[] encode(Step step, int part) {
    try {
      return encodeIn(2 + part, step);
    } catch (NotInVersionException e) {
      return encodeIn(FORMAT + part, step);
    }
  }

  private byte[] encodeIn(int format, Step step) {
    Output out = new Output();
    out.writeByte(0);
    out.writeByte(format);
    return codecOf(format).encode(step, out);
  }

  private Codec<Step> codecOf(int format) {
    return format == 1 ? first : format % PART == 2 ? second : current;
  }

  /** Decodes exactly these bytes. */
  Step decodeOwn(byte[] bytes, int offset, int length) {
    Input in = Input.ofOwn(bytes, offset, length);
    return codecOf(formatOfNext(in)).decode(in);
  }

  /** Decodes the next step of the input, which may hold more. */
  Decoded read(Input in) {
    int format = formatOfNext(in);
    return new Decoded(codecOf(format).read(in), format == 1, format > PART);
  }

  /** Changes each of these steps and keeps its format, so that its writer can still read it. */
  byte[] replaceAll(byte[] steps, UnaryOperator<Step> change) {
    Output out = new Output();
    for (Input in = Input.ofOwn(steps, 0, steps.length); in.remaining() > 0; ) {
      Decoded old = read(in);
      Step changed = change.apply(old.step);
      byte[] encoded =
          old.isOfFirstFormat ? first.encode(changed) : encode(changed, old.isPart ? PART : 0);
      out.append(encoded, 0, encoded.length);
    }
    return out.toArray();
  }

  private static int formatOfNext(Input in) {
    if (in.peekByte() != 0) {
      return 1;
    }
    in.readByte();
    int format = in.readByte();
    int number = format > PART ? format - PART : format;
    if (number < 2 || number > FORMAT) {
      throw new MalformedException(
          "it has edits of format %d, and this release reads those up to %d"
              .formatted(format, FORMAT));
    }
    return format;
  }
}
