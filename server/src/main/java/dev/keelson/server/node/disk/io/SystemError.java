package dev.keelson.server.node.disk.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;

/**
 * The error numbers that a node acts on. The JDK drops the number, and keeps only what {@code
 * strerror} makes of it in the process's language. Asking the same function recovers the number in
 * every language, with no wording known here.
 */
enum SystemError {
  EIO(5, 5),
  ENFILE(23, 23),
  EMFILE(24, 24),
  ENOSPC(28, 28),
  EROFS(30, 30),
  EDQUOT(122, 69),
  EINVAL(22, 22),
  ENOTSUP(95, 45);

  private final String description;

  SystemError(int onLinux, int onBsd) {
    description = strerror(System.getProperty("os.name").equals("Linux") ? onLinux : onBsd);
  }

  /** A file's name, which the JDK may add, has no say in it. */
  boolean caused(IOException failure) {
    return switch (failure) {
      case FileSystemException e -> description.equals(e.getReason());
      case FileNotFoundException e ->
          String.valueOf(e.getMessage()).endsWith(" (" + description + ")");
      default -> description.equals(failure.getMessage());
    };
  }

  @SuppressWarnings("restricted") // It reads no further than the string's end.
  private static String strerror(int number) {
    Linker linker = Linker.nativeLinker();
    MemorySegment function = linker.defaultLookup().findOrThrow("strerror");
    MemorySegment text;
    try {
      text =
          (MemorySegment)
              linker
                  .downcallHandle(function, FunctionDescriptor.of(ADDRESS, JAVA_INT))
                  .invokeExact(number);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call strerror", e);
    }
    text = text.reinterpret(Integer.MAX_VALUE);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (byte next; (next = text.get(JAVA_BYTE, bytes.size())) != 0; ) {
      bytes.write(next);
    }
    return bytes.toString(Charset.forName(System.getProperty("sun.jnu.encoding")));
  }
}
