package dev.keelson.server.node.disk.store;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What this thread has done, in figures that a busy machine does not change. Linux only. */
record ThreadWork(long allocatedBytes, long writtenBytes, long reads, long readBytes) {
  static ThreadWork soFar() throws IOException {
    List<String> io = Files.readAllLines(Path.of("/proc/thread-self/io"));
    return new ThreadWork(
        ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes(),
        figure(io, "wchar"),
        figure(io, "syscr"),
        figure(io, "rchar"));
  }

  ThreadWork since(ThreadWork start) {
    return new ThreadWork(
        allocatedBytes - start.allocatedBytes,
        writtenBytes - start.writtenBytes,
        reads - start.reads,
        readBytes - start.readBytes);
  }

  private static long figure(List<String> io, String name) {
    return io.stream()
        .filter(line -> line.startsWith(name + ": "))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
        .sum();
  }
}
