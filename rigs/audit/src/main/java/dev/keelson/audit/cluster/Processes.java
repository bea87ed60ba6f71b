package dev.keelson.audit.cluster;

import dev.keelson.audit.load.Designer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Starts and ends a run's JVMs, each by its party's name. */
final class Processes {
  private static final List<String> THREADINGS = List.of("adaptive", "dedicated", "restless");

  private final Path folder;
  private final Map<String, Process> running = new ConcurrentHashMap<>();
  private final Map<String, String> classPaths = new ConcurrentHashMap<>();

  Processes(Path folder) {
    this.folder = folder;
  }

  /** The release that a party runs from its next start on. */
  void install(String party, String classPath) {
    classPaths.put(party, classPath);
  }

  String classPathOf(String party) {
    return classPaths.getOrDefault(party, Jvm.THIS_RELEASE);
  }

  ProcessBuilder java(String party, int heapMegabytes, Class<?> main, List<String> arguments) {
    return Jvm.builder(
            classPathOf(party), heapMegabytes, Network.hostsFile(folder, party), main, arguments)
        .directory(folder.toFile())
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log(party).toFile()));
  }

  Path log(String party) {
    return folder.resolve(party + ".log");
  }

  Process start(String party, int heapMegabytes, Class<?> main, String... arguments)
      throws IOException {
    ProcessBuilder builder = java(party, heapMegabytes, main, List.of(arguments));
    // The load is too light for a node to take more threads by itself.
    builder
        .command()
        .add(
            1,
            "-Dkeelson.threading="
                + THREADINGS.get(ThreadLocalRandom.current().nextInt(THREADINGS.size())));
    Process process = builder.start();
    running.put(party, process);
    return process;
  }

  Process get(String party) {
    return Objects.requireNonNull(running.get(party), party);
  }

  void kill(List<String> parties) throws InterruptedException {
    List<Process> dying =
        parties.stream()
            .map(running::remove)
            .filter(Objects::nonNull)
            .map(Process::destroyForcibly)
            .toList();
    for (Process process : dying) {
      process.waitFor();
    }
  }

  void kill(String party) throws InterruptedException {
    kill(List.of(party));
  }

  void signal(String party, String signal) throws IOException, InterruptedException {
    new ProcessBuilder("kill", "-" + signal, Long.toString(get(party).pid())).start().waitFor();
  }

  /** Sets one process's time of day wrong, until it ends. */
  void shiftClock(String party, Duration error) throws IOException {
    Path draft = Files.writeString(folder.resolve("clock.new"), Long.toString(error.toMillis()));
    Files.move(
        draft, folder.resolve(Long.toString(get(party).pid())), StandardCopyOption.ATOMIC_MOVE);
  }

  void requireAlive() {
    running.forEach(
        (party, process) -> {
          if (!process.isAlive() && process.exitValue() != Designer.CRASHED) {
            throw new IllegalStateException(
                party + " exited unasked with " + process.exitValue() + ": see " + log(party));
          }
        });
  }
}
