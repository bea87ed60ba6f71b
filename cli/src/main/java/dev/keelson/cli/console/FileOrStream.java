package dev.keelson.cli.console;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/**
 * An argument that names a file or, as {@code -}, standard input or output. Every argument that is
 * a plain {@link Path} refuses {@code -}, so no command takes it for the name of a file.
 *
 * @param file null for the stream
 */
public record FileOrStream(@Nullable Path file) {
  public static final String STREAM = "-";

  /** Applies the rule to a command and all its subcommands. */
  public static CommandLine applyTo(CommandLine command) {
    return command
        .registerConverter(FileOrStream.class, FileOrStream::parse)
        .registerConverter(Path.class, FileOrStream::requireFile);
  }

  private static FileOrStream parse(String argument) {
    return new FileOrStream(argument.equals(STREAM) ? null : Path.of(argument));
  }

  private static Path requireFile(String argument) {
    if (argument.equals(STREAM)) {
      throw new TypeConversionException(
          "this cannot be standard input or output (-). Name a file or folder");
    }
    return Path.of(argument);
  }
}
