package dev.keelson.cli.transfer;

import dev.keelson.objects.Document;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.LongConsumer;

/**
 * An object's bytes with a gap for each reference, so that ids can be put in without parsing it. It
 * is kept as its line's number, the offsets of the gaps, and bytes that have a zero in each.
 */
final class Template {
  /** CBOR keeps a number below this in its first byte. From here that byte tells the width. */
  private static final int FIRST_WIDE = 24;

  // The two bytes before the id in a reference.
  private static final byte TAG_HEAD = (byte) 0xD8;
  private static final byte REFERENCE_TAG = 39;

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
    IntList offsets = gaps[0] == 0 ? IntList.of() : possibleGaps(withZeros);
    if (offsets.size() > gaps[0]) {
      byte[] withOnes = document.encode(_ -> 1);
      offsets.removeIf(at -> withOnes[at] == 0);
    }
    out.writeVarLong(line);
    for (int gap = 0; gap < gaps[0]; gap++) {
      out.writeVarLong(offsets.getInt(gap));
    }
    out.append(withZeros, 0, withZeros.length);
  }

  /** Every zero after a reference's tag: all the gaps, and any data that has the same bytes. */
  private static IntList possibleGaps(byte[] bytes) {
    IntList offsets = new IntArrayList();
    for (int at = 2; at < bytes.length; at++) {
      if (bytes[at - 2] == TAG_HEAD && bytes[at - 1] == REFERENCE_TAG && bytes[at] == 0) {
        offsets.add(at);
      }
    }
    return offsets;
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
