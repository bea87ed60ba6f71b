package dev.keelson.bridge;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.LimitExceededException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Lines of JSON to and from the program. One thread reads, and any may send. */
final class Pipe {
  static final int LINE_BYTES = 128 << 20;

  /** An answer ends with the object that takes it past this. */
  static final int ANSWER_CHARS = 8 << 20;

  private final InputStream in;
  private final OutputStream out;

  // The bytes from start up to end have been received and not used yet.
  private final byte[] buffer = new byte[64 << 10];
  private int start;
  private int end;

  Pipe(InputStream in, OutputStream out) {
    this.in = in;
    this.out = new BufferedOutputStream(out);
  }

  /** The next call, or null at the end. A line that is no call is answered with an error. */
  @Nullable ProgramCall read() {
    try {
      for (byte[] line = readLine(); line != null; line = readLine()) {
        try {
          return parse(line);
        } catch (IllegalArgumentException | LimitExceededException e) {
          send(leadingId(line), Errors.answer(e));
        }
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ProgramCall parse(byte[] line) {
    if (line.length > LINE_BYTES) {
      throw new LimitExceededException("A call may have at most " + LINE_BYTES + " bytes");
    }
    try {
      var text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(line));
      return ProgramCall.of(Json.MAPPER.readTree(text.toString()));
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("The line is not UTF-8", e);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "The line is not JSON in UTF-8 without a byte order mark: " + e.getOriginalMessage(), e);
    }
  }

  /** The id of a line that cannot be read whole, if that comes first in it, and otherwise 0. */
  private static long leadingId(byte[] line) {
    try (JsonParser parser = Json.MAPPER.createParser(line)) {
      parser.nextToken();
      return "id".equals(parser.nextFieldName()) ? parser.nextLongValue(0) : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /** Keeps only the start of a line that is too long. A line without its end does not count. */
  private byte @Nullable [] readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (end >= 0) {
      int at = start;
      while (at < end && buffer[at] != '\n') {
        at++;
      }
      if (line.size() <= LINE_BYTES) {
        line.write(buffer, start, at - start);
      }
      if (at < end) {
        start = at + 1;
        return line.toByteArray();
      }
      start = 0;
      end = in.read(buffer);
    }
    return null;
  }

  /** If this throws, nothing was sent, and the call still needs an answer. */
  void send(ProgramCall call, ObjectNode answer) {
    if (!call.equals(ProgramCall.ABANDON)) {
      send(call.id(), answer);
    }
  }

  private void send(long id, ObjectNode answer) {
    byte[] line;
    try {
      line = Json.MAPPER.writeValueAsBytes(Json.object().put("id", id).setAll(answer));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    synchronized (out) {
      try {
        out.write(line);
        out.write('\n');
        out.flush();
      } catch (IOException e) {
        // The program has gone, so its input ends too.
      }
    }
  }
}
