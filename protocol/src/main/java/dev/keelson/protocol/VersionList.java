package dev.keelson.protocol;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * Versions that may travel compressed. A gateway can make one for a page, and send it to any number
 * of clients. On the wire it is a zero and the list, or the list's length in bytes and an LZ4
 * block.
 */
public final class VersionList extends AbstractList<Version> implements RandomAccess {
  /** The most that one may expand to. It covers any page of small objects. */
  public static final int MAX_EXPANDED_BYTES = 1 << 20;

  /** Makes an LZ4 block of some bytes. */
  public interface Compressor {
    /** Returns null if that does not pay. */
    byte @Nullable [] compress(byte[] bytes, int length);
  }

  record Plain(List<Version> versions) {}

  private static final Codec<Plain> PLAIN = Codec.of(Plain.class);

  private final List<Version> versions;
  private final byte @Nullable [] block;
  private final int expandedBytes;

  private VersionList(List<Version> versions, byte @Nullable [] block, int expandedBytes) {
    this.versions = versions;
    this.block = block;
    this.expandedBytes = expandedBytes;
  }

  /** These versions, compressed only if they already are. */
  public static VersionList of(List<Version> versions) {
    return versions instanceof VersionList same ? same : new VersionList(versions, null, 0);
  }

  /** These versions, compressed if that pays. The buffer is cleared and used meanwhile. */
  public static VersionList compress(List<Version> versions, Compressor compressor, Output buffer) {
    buffer.clear();
    PLAIN.write(new Plain(versions), buffer);
    int size = buffer.size();
    byte[] block = size > MAX_EXPANDED_BYTES ? null : compressor.compress(buffer.array(), size);
    return new VersionList(versions, block, size);
  }

  /** The size of the compressed form, or 0 if it has none. */
  public int compressedBytes() {
    return block == null ? 0 : block.length;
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
      PLAIN.write(new Plain(versions), out);
    } else {
      out.writeVarLong(expandedBytes);
      out.writeBytes(block, 0, block.length);
    }
  }

  static VersionList read(Input in) {
    int length = in.readBelow(MAX_EXPANDED_BYTES + 1);
    Input plain = length == 0 ? in : new Input(Lz4Block.expand(in.readBytes(), length), 0, length);
    return of(PLAIN.read(plain).versions());
  }
}
