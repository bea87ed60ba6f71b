package dev.keelson.audit.power;

import dev.keelson.audit.cluster.Jvm;
import dev.keelson.audit.load.Chance;
import dev.keelson.cli.Main;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** What the scenes of one run share: its folder, chance, ports and findings. */
final class Trial {
  record Ran(int code, String text) {}

  static final int PORTS = 20;

  final Path folder;
  final Path library;
  final Random random;
  final Mains.BrokenFsync brokenFsync;
  final Set<String> wrongs = ConcurrentHashMap.newKeySet();
  final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final int firstPort;
  private int portsTaken;

  Trial(Path folder, long seed, int firstPort, Mains.BrokenFsync brokenFsync) throws IOException {
    this.folder = folder;
    this.firstPort = firstPort;
    this.brokenFsync = brokenFsync;
    random = new Random(seed);
    library = folder.resolve("cut.so");
    Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost\n");
    try (InputStream source = Objects.requireNonNull(Trial.class.getResourceAsStream("cut.c"))) {
      Files.copy(source, folder.resolve("cut.c"));
    }
    Ran gcc =
        run(
            new ProcessBuilder(
                    "gcc",
                    "-O2",
                    "-shared",
                    "-fPIC",
                    "-U_FORTIFY_SOURCE",
                    "-o",
                    "cut.so",
                    "cut.c",
                    "-lpthread")
                .directory(folder.toFile())
                .redirectErrorStream(true));
    if (gcc.code != 0) {
      throw new IOException(gcc.text);
    }
  }

  String nextAddress() {
    return "127.0.0.1:" + (firstPort + portsTaken++ % PORTS);
  }

  ProcessBuilder java(Class<?> main, List<String> arguments, int heapMegabytes) {
    return Jvm.builder(Jvm.THIS_RELEASE, heapMegabytes, folder.resolve("hosts"), main, arguments);
  }

  Ran run(List<String> arguments) throws IOException {
    return run(java(Main.class, arguments, 256));
  }

  private static Ran run(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    CompletableFuture.delayedExecutor(150, TimeUnit.SECONDS).execute(process::destroyForcibly);
    String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Ran(process.onExit().join().exitValue(), text);
  }

  static boolean within(int millis, BooleanSupplier condition) {
    long end = System.nanoTime() + millis * 1_000_000L;
    while (!condition.getAsBoolean() && System.nanoTime() < end) {
      Chance.sleep(2);
    }
    return condition.getAsBoolean();
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void count(String name, long more) {
    counts.merge(name, more, Long::sum);
  }

  void say(String text) {
    System.out.printf("%tT %s%n", System.currentTimeMillis(), text);
  }

  void require(boolean holds, String otherwise) {
    if (!holds && wrongs.add(otherwise) && wrongs.size() < 20) {
      say("WRONG: " + otherwise);
    }
  }
}
