package dev.keelson.cli.local;

import dev.keelson.cli.Main;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.protocol.FileFacts;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The process of one local node. A file with its id lets a later command find it again. */
public final class NodeProcess {
  private static final Duration GRACE = Duration.ofSeconds(20);

  /** Exit codes from here up stand for signals. */
  private static final int SIGNALLED = 128;

  private final Path folder;

  /** The process, if it was started from here. */
  private volatile @Nullable Process child;

  private volatile String classPath = System.getProperty("java.class.path");

  NodeProcess(Path folder) {
    this.folder = folder;
  }

  void useClassPath(String classPath) {
    this.classPath = classPath;
  }

  Path log() {
    return folder.resolve("node.log");
  }

  synchronized void start(LocalCluster.Spec spec) throws IOException {
    if (running().isPresent()) {
      return;
    }
    ProcessBuilder builder =
        new ProcessBuilder(command(spec))
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log().toFile()))
            .redirectErrorStream(true);
    // Not an argument, since the system reports only the start of a long command line.
    builder.environment().put("CLASSPATH", classPath);
    Process started = builder.start();
    child = started;
    Files.writeString(pidFile(), started.pid() + "\n");
  }

  private List<String> command(LocalCluster.Spec spec) throws IOException {
    List<String> command = new ArrayList<>();
    if (spec.lasting) {
      command.add(FileFacts.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    }
    if (spec.cpus != null) {
      command.addAll(List.of("taskset", "-c", spec.cpus));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options("jvm.options"));
    command.addAll(options("node.options"));
    command.add("-XX:ErrorFile=" + Path.of(configFile()).resolveSibling("hs_err_pid%p.log"));
    command.add("-Xmx" + spec.heapMegabytes + "m");
    Stream.of(System.getenv().getOrDefault("KEELSON_JAVA_OPTS", "").split("\\s+", -1))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(spec.jvmOptions);
    command.addAll(List.of(Main.class.getName(), "node", "--config", configFile()));
    if (!spec.lasting) {
      command.add("--parent=" + ProcessHandle.current().pid());
    }
    return command;
  }

  /** The JVM options in one of the launcher's files. */
  public static List<String> options(String resource) throws IOException {
    try (InputStream in = Objects.requireNonNull(Main.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  /** The live process. One that has merely inherited a dead node's id is not taken for it. */
  Optional<ProcessHandle> running() {
    Process started = child;
    if (started != null) {
      return Optional.of(started.toHandle()).filter(handle -> started.isAlive());
    }
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
          .filter(handle -> handle.info().commandLine().orElse("").contains(configFile()));
    } catch (IOException | NumberFormatException neverStarted) {
      return Optional.empty();
    }
  }

  /** Asks the node to stop, without waiting. */
  void signal() {
    running().ifPresent(ProcessHandle::destroy);
  }

  /** Waits for the end of a node that was signalled, and kills it if it takes too long. */
  void awaitEnd() {
    if (!Waiting.until(GRACE, () -> running().isEmpty())) {
      kill();
    }
  }

  void kill() {
    running().ifPresent(ProcessHandle::destroyForcibly);
    if (!Waiting.until(GRACE, () -> running().isEmpty())) {
      throw new CommandException("The node in " + folder + " does not end");
    }
  }

  /** Whether a node that was started from here has exited by itself, and not by a signal. */
  boolean hasEndedUnasked() {
    Process started = child;
    return started != null && !started.isAlive() && started.exitValue() < SIGNALLED;
  }

  /** Why the node ended, as far as its log tells. */
  String lastWords() {
    try (Stream<String> lines = Files.lines(log(), StandardCharsets.ISO_8859_1)) {
      return lines
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce("", (earlier, later) -> later);
    } catch (IOException e) {
      return "it left no log";
    }
  }

  private String configFile() {
    return folder.resolve(ClusterFolder.CONFIG).toString();
  }

  private Path pidFile() {
    return folder.resolve("pid");
  }
}
