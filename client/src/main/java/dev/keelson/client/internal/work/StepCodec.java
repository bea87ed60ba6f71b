package dev.keelson.client.internal.work;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.util.function.UnaryOperator;

/**
 * The stored form of a {@link Step}. Each step names its own format, since a release appends its
 * steps to those of an earlier one.
 *
 * <p>A step of format 1, from release 0.5.0, begins with the length of its basis, which is never 0.
 * Any later one begins with a 0 and its format.
 */
final class StepCodec {
  private static final int FORMAT = 2;

  private final Codec<Step> current = Codec.of(Step.class);
  private final Codec<Step> first = current.at(FormatVersion.V0_5);

  byte[] encode(Step step) {
    Output out = new Output();
    out.writeByte(0);
    out.writeByte(FORMAT);
    return current.encode(step, out);
  }

  /** Decodes exactly these bytes. */
  Step decodeOwn(byte[] bytes, int offset, int length) {
    Input in = Input.ofOwn(bytes, offset, length);
    return codecOfNext(in).decode(in);
  }

  /** Decodes the next step of the input, which may hold more. */
  Step read(Input in) {
    return codecOfNext(in).read(in);
  }

  /** Changes each of these steps and keeps its format, so that its writer can still read it. */
  byte[] replaceAll(byte[] steps, UnaryOperator<Step> change) {
    Output out = new Output();
    for (Input in = Input.ofOwn(steps, 0, steps.length); in.remaining() > 0; ) {
      boolean isFirst = in.peekByte() != 0;
      Step changed = change.apply(read(in));
      byte[] encoded = isFirst ? first.encode(changed) : encode(changed);
      out.append(encoded, 0, encoded.length);
    }
    return out.toArray();
  }

  /** Whether release 0.5.0 can read all these steps. */
  boolean areOfFirstFormat(byte[] steps) {
    Input in = Input.ofOwn(steps, 0, steps.length);
    while (in.remaining() > 0 && in.peekByte() != 0) {
      first.read(in);
    }
    return in.remaining() == 0;
  }

  private Codec<Step> codecOfNext(Input in) {
    if (in.peekByte() != 0) {
      return first;
    }
    in.readByte();
    int format = in.readByte();
    if (format != FORMAT) {
      throw new MalformedException(
          "it has edits of format %d, and this release reads those up to %d"
              .formatted(format, FORMAT));
    }
    return current;
  }
}
