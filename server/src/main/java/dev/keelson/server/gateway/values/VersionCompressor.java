package dev.keelson.server.gateway.values;

import dev.keelson.protocol.Output;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.VersionList;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the pages, or the changes, that a gateway sends. While they do not shrink, it tries
 * only a sample.
 */
public final class VersionCompressor {
  private static final LZ4Compressor LZ4 = LZ4Factory.fastestInstance().fastCompressor();

  /** Less than this shares a packet or two anyway. */
  private static final int LEAST_BYTES = 2 << 10;

  /** Compressing pays if it saves this share. */
  private static final int SAVED_SHARE = 5;

  private static final int MAX_SKIPPED = 63;

  private final Output buffer = new Output();
  private byte[] block = {};

  /** How many lists are passed over after the next failure, and how many more after the last. */
  private int backoff;

  private int toSkip;

  /** What has been through here once is not tried again. */
  public VersionList compress(List<Version> versions) {
    if (versions instanceof VersionList same) {
      return same;
    }
    long bytes = ReadResult.valueBytes(versions);
    if (bytes < LEAST_BYTES || bytes > VersionList.MAX_EXPANDED_BYTES) {
      return VersionList.of(versions);
    } else if (toSkip > 0) {
      toSkip--;
      return VersionList.of(versions);
    }
    return VersionList.compress(versions, this::tryToShrink, buffer);
  }

  private byte @Nullable [] tryToShrink(byte[] bytes, int length) {
    if (block.length < LZ4.maxCompressedLength(length)) {
      block = new byte[LZ4.maxCompressedLength(length)];
    }
    int size = LZ4.compress(bytes, 0, length, block, 0);
    if (size <= length - length / SAVED_SHARE) {
      backoff = 0;
      return Arrays.copyOf(block, size);
    }
    toSkip = backoff;
    backoff = Math.min(2 * backoff + 1, MAX_SKIPPED);
    return null;
  }
}
