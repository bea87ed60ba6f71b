package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node as systemd or a container runs it. */
class SupervisedNodeTest {
  private final String address = LoopbackPorts.reserve();
  @TempDir Path scratch;
  private ClusterFolder cluster;
  private Path settings;

  @BeforeEach
  void init() {
    cluster = new ClusterFolder(scratch.resolve("cluster"));
    keelson("init", "--folder", cluster.path(), "--data", scratch.resolve("data"), address)
        .succeeds();
    settings = cluster.configFile(1);
  }

  @Test
  void theExitCodeSaysWhetherAnotherStartCanHelp() throws IOException {
    FoundingTicket.redeem(settings, cluster.config(1), Instant.now());
    try (ServerSocket other = new ServerSocket()) {
      other.bind(Addresses.resolve(address));
      keelson("node", "--config", settings).exitsWith(1);
    }
    Files.writeString(cluster.config(1).data().resolve("quarantined"), "Its ledger differs");
    keelson("node", "--config", settings).exitsWith(78);
  }

  @Test
  void aFirstStartThatEndedWithTheTicketAsideIsTakenUp() throws Exception {
    Path ticket = settings.resolveSibling(FoundingTicket.FILE);
    Path aside = Files.move(ticket, settings.resolveSibling(FoundingTicket.FILE + ".moved"));

    long id = whileRunning(() -> connected(db -> db.update(tx -> tx.create(new byte[] {7}))));

    assertThat(id).isPositive();
    assertThat(ticket).doesNotExist();
    assertThat(aside).doesNotExist();
  }

  @Test
  void readOnlySettingsFoundADatabaseThatServesOnlyOnceItIsOpened() throws Exception {
    Path folder = settings.getParent();
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("r-x------"));
    try {
      long id =
          whileRunning(
              () -> {
                assertWaitsToBeOpened();
                operate("open").succeeds();
                operate("open").succeeds();
                return connected(db -> db.update(tx -> tx.create(new byte[] {7})));
              });
      assertThat(settings.resolveSibling(FoundingTicket.FILE)).exists();
      String backup = scratch.resolve("backup").toString();
      byte[] kept =
          whileRunning(
              () -> {
                operate("backup", backup).succeeds();
                return connected(db -> db.read(view -> view.get(id)));
              });
      assertThat(kept).containsExactly(7);

      Files.move(cluster.config(1).data(), scratch.resolve("lost"));
      whileRunning(
              () -> {
                assertWaitsToBeOpened();
                return operate("restore", backup);
              })
          .failsWith("--authority-from");
    } finally {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }
  }

  private void assertWaitsToBeOpened() {
    assertThat(operate("status", "--wait=90s").out()).contains("serves nobody", "keelson open");
    ClientOptions hasty = options().withTimeout(Duration.ofSeconds(1));
    assertThatThrownBy(
            () -> {
              try (Database db = Database.connect(hasty)) {
                db.read(View::roots);
              }
            })
        .isInstanceOf(UnavailableException.class);
  }

  private Run operate(String... command) {
    return keelson(
        Stream.concat(
                Stream.of(command),
                Stream.of("--cluster=" + address, "--credentials=" + cluster.admin()))
            .toArray());
  }

  private ClientOptions options() {
    return ClientOptions.of(address)
        .withCredentials(cluster.admin())
        .withTimeout(Duration.ofSeconds(90));
  }

  private <T> T connected(Function<Database, T> work) {
    try (Database db = Database.connect(options())) {
      return work.apply(db);
    }
  }

  private <T> T whileRunning(Callable<T> work) throws Exception {
    List<String> command =
        new ArrayList<>(Unprivileged.keelsonThatCannotWrite(settings.getParent()));
    command.addAll(
        List.of(
            "node",
            "--config",
            settings.toString(),
            "--parent",
            String.valueOf(ProcessHandle.current().pid())));
    Process node =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("log").toFile())
            .start();
    try {
      return work.call();
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
