package dev.keelson.cli.console;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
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
}
