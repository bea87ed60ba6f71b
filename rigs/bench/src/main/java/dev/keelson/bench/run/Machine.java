package dev.keelson.bench.run;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the operating system says about cores, memory and processes. */
public final class Machine {
  private static final Path PROC = Path.of("/proc");

  /** The unit of /proc's times, which Linux keeps the same on every machine. */
  private static final long TICK_MICROS = 10_000;

  private Machine() {}

  /** The cores that this process may use, or none where the system does not say. */
  public static List<Integer> cores() {
    return field(PROC.resolve("self/status"), "Cpus_allowed_list:")
        .map(Machine::parseCores)
        .orElse(List.of());
  }

  /** Reads a list such as {@code 0-3,8}. */
  public static List<Integer> parseCores(String list) {
    if (!list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new IllegalArgumentException("'" + list + "' is not a list of cores, such as 0-3,8");
    }
    List<Integer> cores = new ArrayList<>();
    for (String range : list.split(",", -1)) {
      String[] ends = range.split("-", -1);
      int last = Integer.parseInt(ends[ends.length - 1]);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), last).forEach(cores::add);
    }
    return cores;
  }

  public static String formatCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Pins this process, and so those that it starts later. Returns false without taskset. */
  public static boolean pinSelf(List<Integer> cores) throws InterruptedException {
    return taskset("-apc", formatCores(cores), Long.toString(ProcessHandle.current().pid()));
  }

  /** Pins the calling platform thread alone. */
  public static void pinThread(int core) {
    try {
      Path thread = Files.readSymbolicLink(PROC.resolve("thread-self")).getFileName();
      if (!taskset("-pc", Integer.toString(core), String.valueOf(thread))) {
        throw new IOException("taskset failed");
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("Could not pin a thread to core " + core, e);
    }
  }

  private static boolean taskset(String options, String cores, String id)
      throws InterruptedException {
    try {
      return new ProcessBuilder("taskset", options, cores, id)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start()
              .waitFor()
          == 0;
    } catch (IOException missing) {
      return false;
    }
  }

  /** The machine's memory, or its container's. */
  public static long memoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** The CPU time of a process and all its descendants, those that have ended included. */
  static long cpuMicros(ProcessHandle root) {
    return Stream.concat(Stream.of(root), root.descendants())
        .mapToLong(Machine::ownCpuMicros)
        .sum();
  }

  /** The resident memory of one process, or 0 where the system does not say. */
  static long residentBytes(ProcessHandle process) {
    return field(PROC.resolve(process.pid() + "/status"), "VmRSS:")
        .map(kilobytes -> Long.parseLong(kilobytes.replace("kB", "").strip()) << 10)
        .orElse(0L);
  }

  private static long ownCpuMicros(ProcessHandle process) {
    try {
      String stat = Files.readString(PROC.resolve(process.pid() + "/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // utime and stime, then the same of the children that it has waited for.
      return TICK_MICROS * IntStream.range(11, 15).mapToLong(i -> Long.parseLong(fields[i])).sum();
    } catch (IOException endedOrNotLinux) {
      return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1000;
    }
  }

  private static Optional<String> field(Path file, String name) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(name))
          .map(line -> line.substring(name.length()).strip())
          .findFirst();
    } catch (IOException endedOrNotLinux) {
      return Optional.empty();
    }
  }
}
