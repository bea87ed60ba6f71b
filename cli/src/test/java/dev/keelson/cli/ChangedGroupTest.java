package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The roots that were cut for one group are not taken for whole under other credentials. */
class ChangedGroupTest extends AreaFixture {
  private final Map<String, Long> ships = new TreeMap<>();
  private long frigate;

  @BeforeEach
  void nameShipsInEveryBucket() {
    area("create", "navy");
    frigate = partIn("navy", "frigate").id();
    for (int i = 0; i < 500; i++) {
      ships.put("frigate-" + i, frigate);
    }
    connect(firm()).write(tx -> ships.forEach(tx::setRoot));
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "none"})
  void writerWithAGroupsCacheFileKeepsAllRoots(String right) {
    area("grant", "ferry", "yard", right);
    Path cache = cacheOfTheYard();

    assertKeepsAllRoots(connect(firm().withCacheFile(cache)));
  }

  @Test
  void damagedListOfAreasVouchesForNoRoots() throws IOException {
    Path cache = cacheOfTheYard();
    Files.write(scratch.resolve("cache.keelson-areas-1"), new byte[0]);

    assertKeepsAllRoots(connect(firm().withCacheFile(cache)));
  }

  /** A client of release 0.7.0 does not read that list, and so does the same. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void cacheFileWithoutItsListOfAreasKeepsAllRoots() throws IOException {
    Path cache = cacheOfTheYard();
    Files.delete(scratch.resolve("cache.keelson-areas-1"));

    assertKeepsAllRoots(connect(firm().withCacheFile(cache)));
  }

  /** This is all that an interrupted `area grant` does, or that of release 0.7.0. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void grantAloneShowsTheRoots() {
    Path cache = cacheOfTheYard();
    try (AdminClient admin = AdminClient.connect(firm())) {
      admin.grant("navy", new Areas.Grant("yard", Areas.Right.READ));
    }

    assertThat(rootsOf(connect(yard().withCacheFile(cache)))).isEqualTo(ships);
  }

  @Test
  void anotherGroupFindsItsOwnRoots() {
    area("grant", "navy", "arsenal", "read");
    Path cache = cacheOfTheYard();
    ClientOptions arsenal = firm().withCredentials(issue("--group=arsenal"));

    assertThat(rootsOf(connect(arsenal.withCacheFile(cache)))).isEqualTo(ships);
  }

  @Test
  void runningProgramThatBecomesAWriterKeepsAllRootsAndItsEdits() throws IOException {
    Ref<Part> hull = partIn("ferry", "hull");
    Keelson program = open(yard());
    assertThat(rootsOf(program.raw())).isEmpty();
    Path own = Objects.requireNonNull(yard().credentials());
    String key = Credentials.keyNameOf(Credentials.load(own).certificate());
    try (ObjectEditingSession session = program.edit()) {
      session.write("retag", tx -> retag(tx, hull, "edited"));
      Path writer = issue("--role=writer");
      for (String file : List.of("cert.pem", "key.pem")) {
        Files.copy(writer.resolve(file), own.resolve(file), StandardCopyOption.REPLACE_EXISTING);
      }

      keelson("credentials", "revoke", key, home(), cluster.at()).succeeds();

      assertThat(Waiting.until(Clusters.PATIENCE, () -> readsTheFrigate(program.raw()))).isTrue();
      assertKeepsAllRoots(program.raw());
      session.save();
    }
    assertThat(seenBy(firm())).contains("edited");
  }

  private boolean readsTheFrigate(Database client) {
    try {
      return client.read(view -> view.get(frigate) != null);
    } catch (AccessDeniedException | DatabaseReplacedException e) {
      return false;
    }
  }

  private void assertKeepsAllRoots(Database writer) {
    writer.write(tx -> tx.setRoot("tug", frigate));
    assertThat(rootsOf(connect(firm()))).containsAllEntriesOf(ships);
    assertThat(rootsOf(writer)).containsAllEntriesOf(ships);
  }

  private Path cacheOfTheYard() {
    Path cache = scratch.resolve("cache");
    try (Database bob = Database.connect(yard().withCacheFile(cache))) {
      assertThat(rootsOf(bob)).isEmpty();
    }
    return cache;
  }

  private static Map<String, Long> rootsOf(Database client) {
    return client.read(View::roots);
  }

  private Path issue(String kind) {
    Path folder = scratch.resolve("new key");
    keelson("credentials", "issue", home(), "--name=bob", kind, "--out", folder).succeeds();
    return folder;
  }

  private String home() {
    return "--folder=" + cluster.folder().path();
  }
}
