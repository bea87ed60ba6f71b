package dev.keelson.cli.transfer;

import dev.keelson.objects.Document;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * An object's bytes with a gap for each reference, so that ids can be put in without parsing it. It
 * is kept as its line's number, the offsets of the gaps, and bytes that have a zero in each.
 */
final class Template {
  /** CBOR keeps a number below this in its first byte. From here that byte tells the width. */
  private static final int FIRST_WIDE = 24;

  private Template() {}

  static void write(long line, byte[] plain, Output out) {
    out.writeVarLong(line);
    out.append(plain, 0, plain.length);
  }

  /** The consumer is told the target of each gap, in order. */
  static void write(long line, Document document, LongConsumer targets, Output out) {
    int[] gaps = {0};
    byte[] withZeros =
        document.encode(
            target -> {
              targets.accept(target);
              gaps[0]++;
              return 0;
            });
    LineReader.checkSize(line, withZeros.length);
    byte[] withOnes = gaps[0] == 0 ? withZeros : document.encode(_ -> 1);
    out.writeVarLong(line);
    for (int gap = 0, at = 0, end = withZeros.length; gap < gaps[0]; gap++, at++) {
      at += Arrays.mismatch(withZeros, at, end, withOnes, at, end);
      out.writeVarLong(at);
    }
    out.append(withZeros, 0, withZeros.length);
  }

  static long lineOf(byte[] template) {
    return Input.ofOwn(template, 0, template.length).readVarLong();
  }

  /** The object's bytes, given an id for each gap. */
  static byte[] fill(byte[] template, long[] ids) {
    Input in = Input.ofOwn(template, 0, template.length);
    long line = in.readVarLong();
    int[] gaps = new int[ids.length];
    int growth = 0;
    for (int i = 0; i < ids.length; i++) {
      gaps[i] = (int) in.readVarLong();
      growth += widthOf(ids[i]);
    }
    LineReader.checkSize(line, in.remaining() + growth);
    byte[] filled = new byte[in.remaining() + growth];
    int start = template.length - in.remaining();
    int from = 0;
    int to = 0;
    for (int i = 0; i < ids.length; i++) {
      System.arraycopy(template, start + from, filled, to, gaps[i] - from);
      to = put(ids[i], filled, to + gaps[i] - from);
      from = gaps[i] + 1;
    }
    System.arraycopy(template, start + from, filled, to, filled.length - to);
    return filled;
  }

  /** How many bytes follow the first. */
  private static int widthOf(long id) {
    return id < FIRST_WIDE ? 0 : id < 1L << 8 ? 1 : id < 1L << 16 ? 2 : id < 1L << 32 ? 4 : 8;
  }

  private static int put(long id, byte[] into, int at) {
    int width = widthOf(id);
    into[at] = (byte) (width == 0 ? id : FIRST_WIDE + Integer.numberOfTrailingZeros(width));
    for (int i = 0; i < width; i++) {
      into[at + width - i] = (byte) (id >>> (Byte.SIZE * i));
    }
    return at + 1 + width;
  }
}
