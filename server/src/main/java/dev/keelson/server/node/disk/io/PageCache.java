package dev.keelson.server.node.disk.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Has the operating system read parts of files in the background, where it has a call for that. */
@SuppressWarnings("restricted") // The advice changes no memory.
public final class PageCache {
  private static final int MADV_WILLNEED = 3;

  private static final @Nullable MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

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

  private static int pageBytes() {
    MethodHandle call = function("getpagesize", FunctionDescriptor.of(JAVA_INT));
    try {
      return call == null ? DirectIo.BLOCK_BYTES : (int) call.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call getpagesize", e);
    }
  }

  private static @Nullable MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(at -> linker.downcallHandle(at, type))
        .orElse(null);
  }
}
