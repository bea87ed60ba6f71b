package dev.keelson.peers.postgres;

import com.sun.security.auth.module.UnixSystem;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.peers.ServerProcesses;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and starts a primary and its standbys, as nobody if this process is root's. */
final class PostgresSetup {
  private static final int NOBODY = 65534;

  /** Beside the workstations': for loading, replication, and rounding up in each worker. */
  private static final int SPARE_CONNECTIONS = 100;

  private final Path folder;
  private final ServerSpec spec;
  private final ServerProcesses servers;
  private final Path programs;
  private final boolean root = new UnixSystem().getUid() == 0;
  private final String password = UUID.randomUUID().toString();

  PostgresSetup(Path folder, ServerSpec spec, ServerProcesses servers) {
    this.folder = folder;
    this.spec = spec;
    this.servers = servers;
    programs = findPrograms(spec.programs());
  }

  void start() throws IOException, InterruptedException {
    Path passwordFile = Files.writeString(folder.resolve(PostgresStore.PASSWORD_FILE), password);
    if (root) {
      Files.setAttribute(folder, "unix:uid", NOBODY);
      Files.setAttribute(passwordFile, "unix:uid", NOBODY);
    }
    run(
        "initdb",
        "-D",
        data(0),
        "-U",
        PostgresStore.USER,
        "-A",
        "scram-sha-256",
        "--pwfile=" + passwordFile,
        "--no-locale",
        "--no-sync",
        "--no-data-checksums");
    Files.writeString(Path.of(data(0), "postgresql.conf"), settings(), StandardOpenOption.APPEND);
    startNode(0, "ready to accept connections");
    for (int node = 1; node < spec.nodes(); node++) {
      String port = Integer.toString(servers.port(0));
      run(
          "pg_basebackup",
          "-D",
          data(node),
          "-h",
          "127.0.0.1",
          "-p",
          port,
          "-U",
          PostgresStore.USER,
          "-R",
          "-c",
          "fast",
          "--no-sync");
      startNode(node, "started streaming WAL");
    }
  }

  private String settings() {
    return ServerProcesses.resource(PostgresSetup.class, "postgresql.conf")
        + "shared_buffers = %dMB\n".formatted(spec.heapMegabytes() / 2)
        + "max_connections = %d\n".formatted(spec.connections() + SPARE_CONNECTIONS)
        + (spec.nodes() == 1 ? "synchronous_standby_names = ''\n" : "");
  }

  private void startNode(int node, String ready) throws IOException, InterruptedException {
    servers.start(
        command("postgres", "-D", data(node), "-p", Integer.toString(servers.port(node))));
    servers.await(node, ready);
  }

  private void run(String program, String... arguments) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(command(program, arguments)).directory(folder.toFile());
    builder.environment().put("PGPASSWORD", password);
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(program + " failed: " + output);
    }
  }

  private List<String> command(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (root) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups"));
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  private String data(int node) {
    return folder.toAbsolutePath().resolve("node" + node).toString();
  }

  private static Path findPrograms(@Nullable Path given) {
    String path = Objects.requireNonNullElse(System.getenv("PATH"), "");
    return (given != null
            ? Stream.of(given)
            : Stream.of(path.split(File.pathSeparator, -1)).map(Path::of))
        .filter(candidate -> Files.isExecutable(candidate.resolve("initdb")))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "PostgreSQL's initdb was not found. Name its folder with --postgres-bin or POSTGRES_BIN."))
        .toAbsolutePath();
  }
}
