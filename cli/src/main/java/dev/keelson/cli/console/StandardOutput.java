package dev.keelson.cli.console;

import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Standard output that remembers why a write failed, which {@code System.out} hides. A failure does
 * not stop a command halfway through a change. One that only prints should stop at {@link
 * #checkError}.
 */
public final class StandardOutput extends PrintWriter {
  private static final class Stream extends ProxyOutputStream {
    volatile @Nullable IOException failure;

    Stream() {
      super(new FileOutputStream(FileDescriptor.out));
    }

    @Override
    protected void handleIOException(IOException e) throws IOException {
      failure = e;
      throw e;
    }
  }

  // From stat(2): the bits of a mode that give the type of a file, and that of a character device.
  private static final int FILE_TYPE = 0xF000;
  private static final int CHARACTER_DEVICE = 0x2000;

  private final Stream stream;

  public StandardOutput() {
    this(new Stream());
  }

  private StandardOutput(Stream stream) {
    super(stream, true, Charset.defaultCharset());
    this.stream = stream;
  }

  /** Flushes, and returns why some output was lost, or null if none was. */
  public @Nullable IOException failure() {
    flush();
    return stream.failure;
  }

  /** Whether it goes to a terminal. Java's console knows that only if standard input does too. */
  public static boolean isTerminal() {
    try {
      int mode = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      return (mode & FILE_TYPE) == CHARACTER_DEVICE;
    } catch (IOException | UnsupportedOperationException e) {
      return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }
  }
}
