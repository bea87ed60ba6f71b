package dev.keelson.cli.transfer;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Cuts JSON text into chunks that can be parsed apart, also if its objects span several lines.
 *
 * <p>A cut comes before an opening brace that follows a closing one, with only white space and a
 * line break between. A string holds no line break, and within an object or array a comma would
 * stand there. So in valid text that is always between two outermost objects.
 */
final class Chunks {
  /** An import's fingerprint depends on it. */
  static final int BYTES = 1 << 20;

  /**
   * @param isStream whether it is too long to hold, and must be read to its end before the next
   */
  record Chunk(InputStream text, long firstLine, boolean isStream) {}

  private final InputStream input;
  private byte[] buffer = new byte[BYTES];
  private int length;
  private boolean ended;
  private long line = 1;
  private boolean afterReturn;

  /** Whether the last piece ended where no cut may be. */
  private boolean continues;

  Chunks(InputStream input) {
    this.input = input;
  }

  /** The next chunk, or null at the end. */
  @Nullable Chunk next() throws IOException {
    if (ended) {
      return null;
    }
    long firstLine = line;
    ByteArrayInputStream piece = nextPiece();
    return new Chunk(continues ? new LongChunk(piece) : piece, firstLine, continues);
  }

  private ByteArrayInputStream nextPiece() throws IOException {
    length += input.readNBytes(buffer, length, BYTES - length);
    ended = length < BYTES;
    int end = ended ? length : lastCut();
    continues = end == BYTES;
    byte[] piece = buffer;
    buffer = new byte[ended ? 0 : BYTES];
    length -= end;
    System.arraycopy(piece, end, buffer, 0, length);
    countLines(new String(piece, 0, end, StandardCharsets.ISO_8859_1));
    return new ByteArrayInputStream(piece, 0, end);
  }

  /** Returns the buffer's length if it has none. */
  private int lastCut() {
    for (int open = length - 1; open > 0; open--) {
      if (buffer[open] == '{') {
        boolean hasBreak = false;
        int before = open - 1;
        for (; before > 0 && " \t\r\n".indexOf(buffer[before]) >= 0; before--) {
          hasBreak |= buffer[before] == '\n' || buffer[before] == '\r';
        }
        if (hasBreak && buffer[before] == '}') {
          return open;
        }
      }
    }
    return length;
  }

  /** Counts as the parser does: CR, LF and CR LF each end a line. */
  private void countLines(String bytes) {
    for (int at = bytes.indexOf('\r'); at >= 0; at = bytes.indexOf('\r', at + 1)) {
      line++;
    }
    for (int at = bytes.indexOf('\n'); at >= 0; at = bytes.indexOf('\n', at + 1)) {
      line += (at == 0 ? afterReturn : bytes.charAt(at - 1) == '\r') ? 0 : 1;
    }
    afterReturn = bytes.endsWith("\r");
  }

  private final class LongChunk extends InputStream {
    private ByteArrayInputStream piece;

    LongChunk(ByteArrayInputStream first) {
      piece = first;
    }

    @Override
    public int read() throws IOException {
      return current().read();
    }

    @Override
    public int read(byte[] into, int offset, int count) throws IOException {
      return current().read(into, offset, count);
    }

    private ByteArrayInputStream current() throws IOException {
      if (piece.available() == 0 && continues) {
        piece = nextPiece();
      }
      return piece;
    }
  }
}
