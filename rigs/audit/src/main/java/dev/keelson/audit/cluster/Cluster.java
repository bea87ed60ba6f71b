package dev.keelson.audit.cluster;

import dev.keelson.audit.load.Desk;
import dev.keelson.audit.record.Event.Breach;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Tape;
import dev.keelson.cli.Main;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A secured cluster and perhaps a site node, set up and handled through the {@code keelson}
 * command.
 */
public final class Cluster {
  static final String SITE = "site-far";
  static final String ADMIN = "admin";
  static final int MOST_NODES = 12;
  static final Duration LONG_LINK = Duration.ofMillis(60);

  final Path folder;
  final Path home;
  final Tape tape;
  final Network network;
  final Processes processes;
  final Set<String> nodes = new ConcurrentSkipListSet<>();
  private final Map<String, String> settings = new HashMap<>();
  private final String commonSettings;
  private int nodesMade;

  /**
   * Uses the ports from {@code port} to {@code port + 12}, or free ones if it is 0, and adds these
   * lines to each node's settings.
   */
  public Cluster(Path folder, int port, String commonSettings, Tape tape) throws IOException {
    this.folder = folder;
    this.tape = tape;
    this.commonSettings = commonSettings;
    home = folder.resolve("cluster");
    // The JVM reads this once, at its first use of any address.
    System.setProperty("jdk.net.hosts.file", Network.hostsFile(folder, ADMIN).toString());
    Map<String, Integer> ports = new HashMap<>();
    for (int i = 0; i <= MOST_NODES; i++) {
      ports.put(i == 0 ? SITE : nodeName(i), port == 0 ? freePort() : port + i);
    }
    Set<String> office = new HashSet<>(Set.of(SITE));
    Stream.of(Desk.values()).filter(Desk::isFar).map(Desk::label).forEach(office::add);
    network = new Network(folder, ports, office::contains);
    network.connectDirectly(ADMIN);
    network.setLongLink(LONG_LINK);
    for (String server : ports.keySet()) {
      network.connect(server);
    }
    for (Desk desk : Desk.values()) {
      network.connect(desk.label());
    }
    processes = new Processes(folder);
  }

  private static int freePort() {
    String address = LoopbackPorts.reserve();
    return Integer.parseInt(address.substring(address.indexOf(':') + 1));
  }

  static String nodeName(int number) {
    return "node-" + number;
  }

  static boolean isNode(String party) {
    return party.startsWith("node-");
  }

  public void found(int size) throws IOException, InterruptedException {
    while (nodesMade < size) {
      nodes.add(nodeName(++nodesMade));
    }
    must(
        Stream.concat(Stream.of("init", "--folder", home.toString()), addresses().stream())
            .toArray(String[]::new));
    startAll();
    awaitHealth();
  }

  public void addSite() throws IOException, InterruptedException {
    must("site", "add", "far", network.address(SITE));
    start(SITE, "");
  }

  List<String> addresses() {
    return nodes.stream().map(network::address).toList();
  }

  public ClientOptions adminOptions() {
    return ClientOptions.of(addresses().toArray(String[]::new))
        .withCredentials(home.resolve(ADMIN))
        .withCacheBytes(64 << 20);
  }

  Path dataOf(String server) {
    return home.resolve(server).resolve("data");
  }

  Process start(String server) throws IOException {
    return start(server, isNode(server) ? commonSettings : "");
  }

  Process start(String server, String moreSettings) throws IOException {
    Path file = home.resolve(server).resolve("keelson.toml");
    if (!settings.containsKey(server)) {
      settings.put(
          server,
          Files.readString(file)
                  .replaceFirst("history_disk_percent = .*", "")
                  .replaceFirst("listen = (['\"])[^'\"]*:", "listen = $1127.0.0.1:")
              + "\n");
    }
    Files.writeString(file, settings.get(server) + moreSettings);
    return processes.start(
        server, isNode(server) ? 384 : 128, Main.class, "node", "--config", file.toString());
  }

  void startAll() throws IOException {
    for (String node : nodes) {
      start(node);
    }
  }

  public void crashAndRecover() throws IOException, InterruptedException {
    processes.kill(List.copyOf(nodes));
    startAll();
    awaitHealth();
  }

  /** Stops a server in good order, and starts it again. */
  void restart(String server) throws IOException, InterruptedException {
    Process process = processes.get(server);
    process.destroy();
    tape.require(process.waitFor(15, TimeUnit.SECONDS), Rule.RECOVERS, server + " does not stop");
    processes.kill(server);
    start(server);
  }

  void wipe(String server) throws IOException, InterruptedException {
    processes.kill(server);
    Folders.delete(dataOf(server));
    start(server);
  }

  void replace(String node) throws IOException, InterruptedException {
    String fresh = nodeName(++nodesMade);
    if (network.joinsSites(node, fresh)) {
      network.placeAbroad(fresh);
    }
    Process command = command("replace-node", numberOf(node), network.address(fresh));
    startOnceMade(fresh, command);
    tape.require(succeeds(command), Rule.RECOVERS, "replace-node fails for " + node);
    processes.kill(node);
    nodes.remove(node);
    Folders.delete(dataOf(node));
  }

  void addMirrors() throws IOException, InterruptedException {
    List<String> mirrors = Stream.generate(() -> nodeName(++nodesMade)).limit(3).toList();
    mirrors.forEach(network::placeAbroad);
    Process command =
        command(
            Stream.concat(Stream.of("add-mirror"), mirrors.stream().map(network::address))
                .toArray(String[]::new));
    for (String mirror : mirrors) {
      startOnceMade(mirror, command);
    }
    tape.require(succeeds(command), Rule.RECOVERS, "add-mirror fails");
  }

  void switchOver() throws IOException, InterruptedException {
    String leader = leader();
    String mirror =
        nodes.stream().filter(node -> network.joinsSites(leader, node)).findFirst().orElseThrow();
    tape.require(run("switch-over", numberOf(mirror)), Rule.RECOVERS, "switch-over fails");
    tape.count("switch_overs");
  }

  private void startOnceMade(String node, Process maker) throws IOException, InterruptedException {
    while (!Files.exists(home.resolve(node).resolve("keelson.toml")) && maker.isAlive()) {
      Thread.sleep(50);
    }
    Thread.sleep(700);
    start(node);
    nodes.add(node);
  }

  private static String numberOf(String node) {
    return node.substring("node-".length());
  }

  boolean canReplace() {
    return nodesMade < MOST_NODES;
  }

  void awaitHealth() throws IOException, InterruptedException {
    if (!run("status", "--wait=60s")) {
      tape.add(new Breach(Rule.RECOVERS, "not healthy within a minute, at " + System.nanoTime()));
      processes.requireAlive();
      must("status", "--wait=120s");
    }
  }

  String leader() {
    try (Admin admin = Admin.connect(adminOptions())) {
      return nodeName(admin.status(addresses().getFirst()).leader());
    }
  }

  /** Runs the {@code keelson} command as the admin, and returns whether it succeeded. */
  public boolean run(String... arguments) throws IOException, InterruptedException {
    return succeeds(command(arguments));
  }

  void must(String... arguments) throws IOException, InterruptedException {
    if (!run(arguments)) {
      throw new IllegalStateException(List.of(arguments) + " failed: see " + processes.log(ADMIN));
    }
  }

  /** What a command prints, whether or not it succeeds. */
  String output(String... arguments) throws IOException {
    try (InputStream printed =
        builder(arguments).redirectOutput(ProcessBuilder.Redirect.PIPE).start().getInputStream()) {
      return new String(printed.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** Ends the servers, and deletes their data. */
  public void discard() throws IOException, InterruptedException {
    for (String server : settings.keySet()) {
      processes.kill(server);
      Folders.delete(dataOf(server));
    }
  }

  private Process command(String... arguments) throws IOException {
    return builder(arguments).start();
  }

  private ProcessBuilder builder(String... arguments) {
    ProcessBuilder builder = processes.java(ADMIN, 256, Main.class, List.of(arguments));
    builder
        .environment()
        .putAll(
            Map.of(
                "KEELSON_CLUSTER",
                String.join(",", addresses()),
                "KEELSON_CREDENTIALS",
                home.resolve(ADMIN).toString(),
                "KEELSON_FOLDER",
                home.toString()));
    return builder;
  }

  private static boolean succeeds(Process command) throws InterruptedException {
    if (!command.waitFor(150, TimeUnit.SECONDS)) {
      command.destroyForcibly();
    }
    return command.waitFor() == 0;
  }
}
