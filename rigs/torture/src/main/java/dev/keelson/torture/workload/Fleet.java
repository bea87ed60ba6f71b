package dev.keelson.torture.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.torture.history.Event;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The workstation processes of one machine, each at a numbered desk. Desks differ: every second has
 * a small cache, two in three keep a cache file, and every fourth gives up on a call early.
 */
public final class Fleet implements AutoCloseable {
  private static final long SMALL_CACHE_BYTES = 1 << 20;
  private static final long LARGE_CACHE_BYTES = 64 << 20;
  private static final Duration IMPATIENT = Duration.ofSeconds(4);
  private static final Duration TIME_TO_FINISH = Duration.ofSeconds(90);

  /** One life of a workstation. A restarted one has a new name and the old cache file. */
  public static final class Member {
    private final String name;
    private final Process process;
    private volatile long lastCommitMicros;

    private Member(String name, Process process) {
      this.name = name;
      this.process = process;
    }

    public String name() {
      return name;
    }

    public long pid() {
      return process.pid();
    }
  }

  private final Supervisor supervisor;
  private final Path folder;
  private final String prefix;
  private final int threads;
  private final SplittableRandom seeds;
  private final Map<Integer, Member> desks = new ConcurrentSkipListMap<>();
  private final List<Thread> listeners = new ArrayList<>();

  /** Keeps histories, logs and cache files in the folder, under names with this prefix. */
  public Fleet(Supervisor supervisor, Path folder, String prefix, int threads, long seed) {
    this.supervisor = supervisor;
    this.folder = folder;
    this.prefix = prefix;
    this.threads = threads;
    this.seeds = new SplittableRandom(seed);
  }

  public int size() {
    return desks.size();
  }

  public Member at(int desk) {
    return Objects.requireNonNull(desks.get(desk));
  }

  /** Starts a workstation at a desk that has none running. */
  public synchronized void start(int desk, List<String> addresses) throws IOException {
    String name = prefix + desk + "." + listeners.size();
    Path credentials = supervisor.options.credentials();
    List<String> rotated = new ArrayList<>(addresses);
    Collections.rotate(rotated, -desk);
    var settings =
        new Workstation.Settings(
            name,
            rotated,
            credentials == null ? null : credentials.toString(),
            desk % 2 == 0 ? LARGE_CACHE_BYTES : SMALL_CACHE_BYTES,
            desk % 3 == 2 ? null : folder.resolve(prefix + desk + ".cache").toString(),
            (desk % 4 == 3 ? IMPATIENT : supervisor.options.timeout()).toMillis(),
            threads,
            seeds.nextLong(),
            supervisor.datasetName,
            folder.toString(),
            supervisor.history.clock().shiftMicros());
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                Workstation.class.getName(),
                new ObjectMapper().writeValueAsString(settings))
            .redirectError(Redirect.appendTo(folder.resolve(prefix + desk + ".log").toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Member member = new Member(name, builder.start());
    desks.put(desk, member);
    listeners.add(Thread.ofPlatform().daemon().name(name).start(() -> listen(member)));
  }

  private void listen(Member member) {
    try (BufferedReader lines = member.process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] words = line.split(" ", 3);
        switch (words[0]) {
          case Workstation.COMMITTING -> member.lastCommitMicros = supervisor.history.now();
          case Workstation.DOUBT -> supervisor.resolve(Long.parseLong(words[1]), words[2]);
          default -> System.err.println(member.name + ": " + line);
        }
      }
    } catch (IOException e) {
      System.err.println(member.name + " cannot be heard: " + e.getMessage());
    }
  }

  /** Kills a workstation, as {@code kill -9} does. */
  public void kill(int desk) throws InterruptedException {
    at(desk).process.toHandle().destroyForcibly();
    at(desk).process.waitFor();
  }

  /** Lets a workstation end its transactions, save its cache and exit. */
  public void finish(int desk) throws IOException, InterruptedException {
    Member member = at(desk);
    member.process.getOutputStream().close();
    if (!member.process.waitFor(TIME_TO_FINISH)) {
      supervisor.history.add(new Event.Incident(member.name + " hangs"));
      kill(desk);
    } else if (member.process.exitValue() != 0) {
      supervisor.history.add(new Event.Incident(member.name + " crashed; see its log"));
    }
  }

  /** Lets them all finish. */
  public void finish() throws IOException, InterruptedException {
    for (Member member : desks.values()) {
      member.process.getOutputStream().close();
    }
    for (int desk : desks.keySet()) {
      finish(desk);
    }
    for (Thread listener : listeners) {
      listener.join();
    }
  }

  /** Those that have reported no update since this time. */
  public List<String> idleSince(long micros) {
    return desks.values().stream()
        .filter(member -> member.lastCommitMicros <= micros)
        .map(Member::name)
        .toList();
  }

  @Override
  public void close() {
    desks.values().forEach(member -> member.process.destroyForcibly());
  }
}
