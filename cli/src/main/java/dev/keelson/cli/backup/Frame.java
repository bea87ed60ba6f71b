package dev.keelson.cli.backup;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The bytes of one {@link Section} in a file. Reading is apart from decoding, which costs more. */
record Frame(Path file, long offset, int checksum, byte[] body) {
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  /**
   * An end or a stage has all the roots, of which each slot of their page holds an object's worth.
   */
  private static final int MAX_END_BYTES = Ids.SLOTS * Limits.OBJECT_BYTES + Limits.FRAME_BYTES;

  private static final byte END_TAG = Section.CODEC.encode(new Section.End(0, 0, List.of()))[0];

  private static final byte STAGE_TAG = Section.CODEC.encode(new Section.Stage(0, 0, List.of()))[0];

  static ByteBuffer encode(Section section) {
    Output out = new Output();
    int length = out.reserveInt();
    int checksum = out.reserveInt();
    Section.CODEC.write(section, out);
    out.setInt(length, out.size() - HEAD_BYTES);
    out.setInt(checksum, checksumOf(out.array(), HEAD_BYTES, out.size()));
    return ByteBuffer.wrap(out.array(), 0, out.size());
  }

  /** Reads from a stream that stands at this offset. Returns null if the file ends there. */
  static @Nullable Frame read(Path file, long offset, InputStream in) throws IOException {
    ByteBuffer head = ByteBuffer.wrap(in.readNBytes(HEAD_BYTES));
    if (!head.hasRemaining()) {
      return null;
    } else if (head.remaining() < HEAD_BYTES) {
      throw endsEarly(file, offset);
    }
    int length = head.getInt();
    int tag = in.read();
    if (length < 1
        || length > (tag == END_TAG || tag == STAGE_TAG ? MAX_END_BYTES : Limits.FRAME_BYTES)) {
      throw damaged(file, offset, "a section has an impossible length");
    }
    // Past a message's size it grows with what the file has, since the length may be damaged.
    byte[] body = {(byte) tag};
    while (body.length < length) {
      int from = body.length;
      body = Arrays.copyOf(body, (int) Math.min(length, Math.max(2L * from, Limits.FRAME_BYTES)));
      if (in.readNBytes(body, from, body.length - from) < body.length - from) {
        throw endsEarly(file, offset);
      }
    }
    return new Frame(file, offset, head.getInt(), body);
  }

  long end() {
    return offset + HEAD_BYTES + body.length;
  }

  /** The first release's batches come back as {@link Section.Changes}. */
  Section decode() throws IOException {
    if (checksumOf(body, 0, body.length) != checksum) {
      throw damaged(file, offset, "a checksum does not match");
    }
    try {
      Section section = Section.CODEC.decodeOwn(body, 0, body.length);
      return section instanceof Section.Batch batch
          ? new Section.Changes(batch.items(), new long[0])
          : section;
    } catch (MalformedException e) {
      throw damaged(file, offset, String.valueOf(e.getMessage()));
    }
  }

  static IOException endsEarly(Path file, long offset) {
    return damaged(file, offset, "it ends early");
  }

  static IOException damaged(Path file, long offset, String how) {
    return new IOException("%s is damaged after byte %d: %s".formatted(file, offset, how));
  }

  private static int checksumOf(byte[] bytes, int from, int to) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }
}
