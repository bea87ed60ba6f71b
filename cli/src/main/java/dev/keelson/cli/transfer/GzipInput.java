package dev.keelson.cli.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipException;

/**
 * Reads a gzip file (RFC 1952): one or more members, and then nothing but zeros.
 *
 * <p>The JDK's stream takes a damaged header of a later member for the end of the file, and that of
 * Commons Compress refuses padding.
 */
public final class GzipInput extends InputStream {
  /** The magic number and the method, which is deflate. */
  private static final long START = 0x088B1F;

  private static final int HAS_CRC = 2;
  private static final int HAS_EXTRA = 4;
  private static final int HAS_NAME = 8;
  private static final int HAS_COMMENT = 16;
  private static final int RESERVED = 0xE0;

  private final byte[] buffer = new byte[1 << 16];
  private final PushbackInputStream input;
  private final Inflater inflater = new Inflater(true);
  private final CRC32 crc = new CRC32();
  private int buffered;
  private boolean ended;

  public GzipInput(InputStream file) throws IOException {
    input = new PushbackInputStream(file, buffer.length);
    beginMember();
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (!ended && length > 0) {
      int count;
      try {
        count = inflater.inflate(into, offset, length);
      } catch (DataFormatException e) {
        throw new IOException(e);
      }
      if (count > 0) {
        crc.update(into, offset, count);
        return count;
      } else if (inflater.finished()) {
        endMember();
      } else if (inflater.needsInput()) {
        buffered = input.read(buffer);
        if (buffered < 0) {
          throw new EOFException();
        }
        inflater.setInput(buffer, 0, buffered);
      }
    }
    return length == 0 ? 0 : -1;
  }

  private void beginMember() throws IOException {
    var header = new CheckedInputStream(input, new CRC32());
    require(number(header, 3) == START);
    long flags = number(header, 1);
    require((flags & RESERVED) == 0);
    number(header, 6); // The time, the level and the system.
    header.skipNBytes((flags & HAS_EXTRA) == 0 ? 0 : number(header, 2));
    for (int texts = Long.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; ) {
      texts -= number(header, 1) == 0 ? 1 : 0;
    }
    require(
        (flags & HAS_CRC) == 0 || (header.getChecksum().getValue() & 0xFFFF) == number(input, 2));
    inflater.reset();
    crc.reset();
  }

  private void endMember() throws IOException {
    input.unread(buffer, buffered - inflater.getRemaining(), inflater.getRemaining());
    require(number(input, 4) == crc.getValue());
    require((int) number(input, 4) == (int) inflater.getBytesWritten());
    int next = input.read();
    if (next > 0) {
      input.unread(next);
      beginMember();
      return;
    }
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      for (int i = 0; i < count; i++) {
        require(buffer[i] == 0);
      }
    }
    ended = true;
  }

  /** A number whose lowest byte comes first. */
  private static long number(InputStream from, int bytes) throws IOException {
    long number = 0;
    for (int i = 0; i < bytes; i++) {
      long next = from.read();
      if (next < 0) {
        throw new EOFException();
      }
      number |= next << (Byte.SIZE * i);
    }
    return number;
  }

  private static void require(boolean sound) throws ZipException {
    if (!sound) {
      throw new ZipException("not as gzip writes it");
    }
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    input.close();
  }
}
