package dev.keelson.server.node.disk.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Advises the operating system what to keep in its page cache, where it has calls for that. */
@SuppressWarnings("restricted") // The advice changes no memory.
public final class PageCache {
  private static final int MADV_WILLNEED = 3;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int O_RDONLY = 0;

  private static final @Nullable MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private static final @Nullable MethodHandle FADVISE =
      function(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final @Nullable MethodHandle OPEN =
      function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle CLOSE =
      function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private static final int PAGE_BYTES = pageBytes();

  private PageCache() {}

  /** Starts to read a range of a mapped file. A failure is left to the read that follows. */
  public static void prefetch(MemorySegment mapped, long offset, long length) {
    if (MADVISE == null) {
      return;
    }
    long start = offset & -PAGE_BYTES;
    MemorySegment range = mapped.asSlice(start, offset + length - start);
    try {
      var _ = (int) MADVISE.invokeExact(range, range.byteSize(), MADV_WILLNEED);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise", e);
    }
  }

  /** Frees the pages of a file that have been written back and are not mapped, if it can. */
  public static void evict(Path file) {
    if (FADVISE == null || OPEN == null || CLOSE == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        var _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        var _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call posix_fadvise", e);
    }
  }

  private static int pageBytes() {
    MethodHandle call = function("getpagesize", FunctionDescriptor.of(JAVA_INT));
    try {
      return call == null ? DirectIo.BLOCK_BYTES : (int) call.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call getpagesize", e);
    }
  }

  private static @Nullable MethodHandle function(
      String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(at -> linker.downcallHandle(at, type, options))
        .orElse(null);
  }
}
