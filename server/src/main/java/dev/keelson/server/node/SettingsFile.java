package dev.keelson.server.node;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the TOML file of a node or a site node. */
public final class SettingsFile {
  private static final String SYNTAX =
      """
      Each line is key = value. Text goes in straight quotes, and a path with backslashes in \
      single ones. A number has only digits, with no unit. A comment begins with #""";

  private SettingsFile() {}

  /** Throws {@link StartupException}, naming the file and the cause, if it is not TOML. */
  public static JsonNode read(Path file) {
    String text = textOf(file);
    if (text.startsWith("\uFEFF")) {
      throw new StartupException(file + ": begins with a byte-order mark. Save it without one");
    }
    try {
      return new TomlMapper().readTree(text);
    } catch (JacksonException e) {
      var at = e.getLocation();
      String place =
          at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
      throw new StartupException(
          file + ": not TOML" + place + ": " + e.getOriginalMessage() + ". " + SYNTAX, e);
    }
  }

  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new StartupException(file + ": the text is not UTF-8. Save it as UTF-8", e);
    } catch (NoSuchFileException e) {
      throw new StartupException(file + ": no such file", e);
    } catch (IOException e) {
      throw new StartupException(file + ": cannot be read: " + e, e);
    }
  }
}
