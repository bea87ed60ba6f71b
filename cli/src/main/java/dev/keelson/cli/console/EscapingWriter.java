package dev.keelson.cli.console;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;

/**
 * Writes each character that could steer a terminal as JSON escapes it, so JSON keeps its meaning.
 * Tabs and line ends pass.
 */
public final class EscapingWriter extends Writer {
  private static final char NONE = 0;

  private final Writer out;

  /** A carriage return or a high surrogate, which is judged with the character after it. */
  private char held = NONE;

  public EscapingWriter(Writer out) {
    this.out = out;
  }

  /** What it writes for this text. */
  public static String escape(String text) {
    StringWriter escaped = new StringWriter();
    try (Writer writer = new EscapingWriter(escaped)) {
      writer.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return escaped.toString();
  }

  @Override
  public void write(char[] text, int offset, int length) throws IOException {
    StringBuilder safe = new StringBuilder(length);
    for (int i = offset; i < offset + length; i++) {
      add(text[i], safe);
    }
    out.append(safe);
  }

  private void add(char next, StringBuilder safe) {
    char before = held;
    held = NONE;
    if (Character.isSurrogatePair(before, next)) {
      boolean passes = Printable.isPrintable(Character.toCodePoint(before, next));
      put(before, passes, safe);
      put(next, passes, safe);
      return;
    } else if (before != NONE) {
      put(before, before == '\r' && next == '\n', safe);
    }
    if (next == '\r' || Character.isHighSurrogate(next)) {
      held = next;
    } else {
      put(next, next == '\n' || next == '\t' || Printable.isPrintable(next), safe);
    }
  }

  private static void put(char character, boolean passes, StringBuilder safe) {
    if (passes) {
      safe.append(character);
    } else {
      safe.append(escapeOf(character));
    }
  }

  private static String escapeOf(char character) {
    return "\\u%04X".formatted((int) character);
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }

  @Override
  public void close() throws IOException {
    if (held != NONE) {
      out.write(escapeOf(held));
      held = NONE;
    }
    out.close();
  }
}
