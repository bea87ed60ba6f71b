package dev.keelson.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * Versions that may travel compressed. A gateway can make one for a page, and send it to any number
 * of clients. On the wire it is a zero and the list, or the list's length in bytes and an LZ4
 * block. Each id and number is given by its distance from the one before, so most versions take
 * three bytes beside their values.
 */
public final class VersionList extends AbstractList<Version> implements RandomAccess {
  /** The most that one may expand to. It covers any page of small objects. */
  public static final int MAX_EXPANDED_BYTES = 1 << 20;

  /** Makes an LZ4 block of some bytes. */
  public interface Compressor {
    /** Returns null if that does not pay. */
    byte @Nullable [] compress(byte[] bytes, int length);
  }

  private static final Version.Kind[] KINDS = Version.Kind.values();

  // A version begins with one integer: its kind, whether its number differs, and its id's distance.
  private static final int KIND_BITS = 2;
  private static final int OTHER_NUMBER = 1 << KIND_BITS;
  private static final int FLAG_BITS = KIND_BITS + 1;

  private static final int VERSION_HEAP_BYTES = 64;

  private final List<Version> versions;
  private final byte @Nullable [] block;
  private final int expandedBytes;
  private int compressedBytes;

  private VersionList(List<Version> versions, byte @Nullable [] block, int expandedBytes) {
    this.versions = versions;
    this.block = block;
    this.expandedBytes = expandedBytes;
    this.compressedBytes = block == null ? 0 : block.length;
  }

  /** These versions, compressed only if they already are. */
  public static VersionList of(List<Version> versions) {
    return versions instanceof VersionList same ? same : new VersionList(versions, null, 0);
  }

  /** These versions, compressed if that pays. The buffer is cleared and used meanwhile. */
  public static VersionList compress(List<Version> versions, Compressor compressor, Output buffer) {
    buffer.clear();
    writePlain(versions, buffer);
    int size = buffer.size();
    byte[] block = size > MAX_EXPANDED_BYTES ? null : compressor.compress(buffer.array(), size);
    return new VersionList(versions, block, size);
  }

  /** The size of the compressed form that it has or came in, or 0 if there is none. */
  public int compressedBytes() {
    return compressedBytes;
  }

  @Override
  public Version get(int index) {
    return versions.get(index);
  }

  @Override
  public int size() {
    return versions.size();
  }

  void write(Output out) {
    if (block == null) {
      out.writeVarLong(0);
      writePlain(versions, out);
    } else {
      out.writeVarLong(expandedBytes);
      out.writeBytes(block, 0, block.length);
    }
  }

  static VersionList read(Input in) {
    int length = in.readBelow(MAX_EXPANDED_BYTES + 1);
    if (length == 0) {
      return of(readPlain(in));
    }
    byte[] block = in.readBytes();
    VersionList list = of(readPlain(new Input(Lz4Block.expand(block, length), 0, length)));
    list.compressedBytes = block.length;
    return list;
  }

  @SuppressWarnings("EnumOrdinal") // The order of constants is part of the pinned layout.
  private static void writePlain(List<Version> versions, Output out) {
    out.writeVarLong(versions.size());
    long id = 0;
    long number = 0;
    for (Version version : versions) {
      int flags = version.kind().ordinal() | (version.number() == number ? 0 : OTHER_NUMBER);
      out.writeVarLong(unsigned(version.id() - id) << FLAG_BITS | flags);
      if (version.number() != number) {
        out.writeVarLong(unsigned(version.number() - number));
      }
      out.writeBytes(version.bytes(), 0, version.bytes().length);
      id = version.id();
      number = version.number();
    }
  }

  private static List<Version> readPlain(Input in) {
    Version[] versions = new Version[in.readCount(VERSION_HEAP_BYTES)];
    long id = 0;
    long number = 0;
    for (int i = 0; i < versions.length; i++) {
      long first = in.readVarLong();
      id += signed(first >>> FLAG_BITS);
      number += (first & OTHER_NUMBER) == 0 ? 0 : signed(in.readVarLong());
      versions[i] =
          new Version(id, number, KINDS[(int) first & (OTHER_NUMBER - 1)], in.readBytes());
    }
    return Arrays.asList(versions);
  }

  /** Zigzag coding. An id's top byte is zero, which leaves room for the flags. */
  private static long unsigned(long distance) {
    return distance << 1 ^ distance >> (Long.SIZE - 1);
  }

  private static long signed(long zigzag) {
    return zigzag >>> 1 ^ -(zigzag & 1);
  }
}
