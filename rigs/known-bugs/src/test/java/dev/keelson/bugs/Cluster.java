package dev.keelson.bugs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Nodes in processes of their own, driven through the {@code keelson} command. */
public final class Cluster {

  public final Path folder;

  public record Ran(int code, String text) {}

  private Cluster(String name) {
    folder = Rig.FOLDER.resolve(name);
  }

  /** A cluster from {@code local start}, on free ports unless the options name one. */
  public static Cluster local(String name, String... options) throws Exception {
    Cluster cluster = new Cluster(name);
    List<String> command = new ArrayList<>(List.of("local", "start"));
    command.addAll(List.of(options));
    if (!command.contains("--port")) {
      command.addAll(List.of("--port", "0"));
    }
    cluster.cli(command.toArray(String[]::new));
    return cluster;
  }

  /** The files of a cluster from {@code init}, with TLS, listening on loopback. Not started. */
  public static Cluster init(String name, List<String> addresses, String... options)
      throws Exception {
    Cluster cluster = new Cluster(name);
    List<String> command = new ArrayList<>(List.of("init", "--folder", cluster.folder.toString()));
    command.addAll(List.of(options));
    command.addAll(addresses);
    cluster.cli(command.toArray(String[]::new));
    for (Path settings : find(cluster.folder, "keelson.toml")) {
      String text = Files.readString(settings);
      Files.writeString(settings, text.replaceFirst("listen = '[^']*:", "listen = '127.0.0.1:"));
    }
    return cluster;
  }

  /** The files of so many nodes on free ports. Not started. */
  public static Cluster of(String name, int nodes, String... options) throws Exception {
    return init(
        name, Stream.generate(() -> "127.0.0.1:" + Rig.freePort()).limit(nodes).toList(), options);
  }

  /** Nodes called db1.test and so on, which this process reaches only through the cables. */
  public static Cluster behind(String name, List<Cable> cables) throws Exception {
    List<String> addresses = new ArrayList<>();
    StringBuilder names = new StringBuilder();
    for (Cable cable : cables) {
      String host = "db" + (addresses.size() + 1) + ".test";
      addresses.add(host + ":" + cable.port);
      names.append(' ').append(host);
    }
    Rig.hosts(Rig.FOLDER, "nodes", "127.0.0.1" + names);
    Rig.hosts(Rig.FOLDER, "client", "127.0.0.2" + names);
    return init(name, addresses).start();
  }

  /** Ends the nodes that the clusters under a folder started, if their ids are still theirs. */
  static void killAllIn(Path folder) throws IOException {
    for (Path file : find(folder, "pid")) {
      ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
          .filter(node -> node.info().commandLine().orElse("").contains(folder.toString()))
          .filter(ProcessHandle::destroyForcibly)
          .ifPresent(node -> node.onExit().join());
    }
  }

  private static List<Path> find(Path folder, String name) throws IOException {
    try (Stream<Path> files = Files.find(folder, 3, (file, _) -> file.endsWith(name))) {
      return files.toList();
    }
  }

  public Cluster start() throws Exception {
    cli("local", "start");
    return this;
  }

  /** Starts one node, and does not wait for it. */
  public void launch(int node) throws Exception {
    must(
        "cd '%s/node-%d'; $K node --config $PWD/keelson.toml > output 2>&1 & echo $! > pid"
            .formatted(folder, node));
  }

  /** Runs a command of {@code keelson}, and returns its output. Only {@code status} may fail. */
  public String cli(String... arguments) throws Exception {
    Ran ran = run(Stream.concat(Stream.of("./keelson"), Stream.of(arguments)).toList());
    if (ran.code() != 0 && !arguments[0].equals("status")) {
      throw new IOException(List.of(arguments) + " failed: " + ran);
    }
    return ran.text();
  }

  /** Runs a shell line in the case's folder, where {@code $K} is the launcher. */
  public Ran sh(String line) throws Exception {
    return run(List.of("bash", "-c", line));
  }

  public Ran must(String line) throws Exception {
    Ran ran = sh(line);
    if (ran.code() != 0) {
      throw new IOException(line + " failed: " + ran);
    }
    return ran;
  }

  private Ran run(List<String> command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(key -> key.startsWith("KEELSON_"));
    environment.put("K", Rig.FOLDER.resolve("keelson").toString());
    environment.put("KEELSON_LOCAL", folder.toString());
    environment.put(
        "KEELSON_JAVA_OPTS", "-Xmx384m -Djdk.net.hosts.file=" + Rig.FOLDER.resolve("nodes.hosts"));
    Process process = builder.start();
    process.getOutputStream().close();
    String text = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Ran(process.waitFor(), text);
  }

  private String setting(int node, String key) throws IOException {
    String settings = Files.readString(folder.resolve("node-" + node + "/keelson.toml"));
    Matcher found = Pattern.compile(key + " = '(.*)'").matcher(settings);
    return found.find() ? found.group(1) : null;
  }

  public String address(int node) throws IOException {
    return Objects.requireNonNullElse(setting(node, "advertise"), setting(node, "listen"));
  }

  public long pid(int node) throws IOException {
    return Long.parseLong(Files.readString(folder.resolve("node-" + node + "/pid")).strip());
  }

  public int leader() throws Exception {
    Matcher found = Pattern.compile("\"leader\":(\\d+)").matcher(cli("status", "--json"));
    return Integer.parseInt(found.results().findFirst().orElseThrow().group(1));
  }

  /** Options that start at these addresses. */
  public ClientOptions at(String... addresses) {
    Path admin = folder.resolve("admin");
    return ClientOptions.of(addresses).withCredentials(Files.exists(admin) ? admin : null);
  }

  /** Options that start at this node. */
  public ClientOptions via(int node) throws IOException {
    return at(address(node));
  }

  public Keelson connect() throws IOException {
    return Keelson.connect(via(1));
  }
}
