package dev.keelson.torture.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cli.Main;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Three nodes with TLS. Each node and each command runs the release of a given class path. */
record MixedCluster(LocalCluster nodes, Admin admin) implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1");
  static final LocalCluster.Spec SPEC =
      LocalCluster.Spec.of(3).withTls(true).withHeapMegabytes(512).withJvmOptions(QUICK_START);

  MixedCluster(LocalCluster nodes) {
    this(nodes, Admin.connect(nodes.clientOptions()));
  }

  /** Starts a node that is down, and waits until it counts again. */
  void rejoin(int node, String classPath) {
    nodes.useClassPath(node, classPath);
    nodes.start(node);
    nodes.awaitReady(PATIENCE);
  }

  /** Restarts a node with a release that must refuse to run, and returns its last words. */
  String refusalOf(int node, String classPath) throws IOException, InterruptedException {
    nodes.stop(node);
    nodes.useClassPath(node, classPath);
    nodes.start(node);
    await(() -> !nodes.isRunning(node));
    return Files.readAllLines(nodes.logFile(node)).getLast();
  }

  /** Waits until the node has found its ledger to be that of a majority. */
  void awaitLedgerCheck(int node) throws InterruptedException {
    await(() -> measure(node, "ledger_checks") > 0);
  }

  NodeStatus status(int node) {
    return admin.status(nodes.address(node));
  }

  long measure(int node, String name) {
    NodeStatus status = status(node);
    return Stream.concat(status.gauges().stream(), status.counters().stream())
        .filter(measure -> measure.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }

  /** Runs a release's command against this cluster, and returns all that it printed. */
  String command(String classPath, String... arguments) throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--cluster=" + String.join(",", nodes.addresses()));
    all.add("--credentials=" + nodes.credentials());
    return run(classPath, Main.class, all);
  }

  static String run(String classPath, Class<?> program, List<String> arguments)
      throws IOException, InterruptedException {
    Process process = java(classPath, program, arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  static ProcessBuilder java(String classPath, Class<?> program, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(QUICK_START);
    command.add(program.getName());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", classPath);
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    return builder;
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(50);
    }
  }

  @Override
  public void close() {
    admin.close();
    nodes.close();
  }
}
