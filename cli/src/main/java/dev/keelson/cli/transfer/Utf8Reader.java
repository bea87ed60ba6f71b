package dev.keelson.cli.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;

/**
 * Reads UTF-8 with the JDK's strict decoder. Unlike the JDK's readers it gives all the text before
 * a fault first, so that the fault's line is known.
 */
public final class Utf8Reader extends Reader {
  private static final int BUFFER = 1 << 16;

  private final InputStream input;
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
  private final ByteBuffer bytes = ByteBuffer.allocate(BUFFER).flip();
  private final CharBuffer text = CharBuffer.allocate(BUFFER).flip();
  private boolean begun;
  private boolean ended;

  public Utf8Reader(InputStream input) {
    this.input = input;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    while (!text.hasRemaining()) {
      CoderResult result = decoder.decode(bytes, text.clear(), ended);
      if (text.flip().hasRemaining()) {
        text.position(!begun && text.get(0) == '\uFEFF' ? 1 : 0); // Windows begins a file so.
        begun = true;
      } else if (result.isError()) {
        result.throwException();
      } else if (ended) {
        return -1;
      } else {
        int count = input.read(bytes.compact().array(), bytes.position(), bytes.remaining());
        ended = count < 0;
        bytes.position(bytes.position() + Math.max(count, 0)).flip();
      }
    }
    int count = Math.min(length, text.remaining());
    text.get(into, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
