package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Impatience.assertThrownWithin;
import static dev.keelson.cli.Run.keelson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import dev.keelson.cli.backup.BackupWriter;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.cli.transfer.Reporter;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.table.Copier;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Write;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What references, running clients and revocations become across a restore. */
@Timeout(180)
class RestoreTest extends RestoreFixture {
  @Test
  void idsDeletedBeforeABackupLeadNowhereAfterItsRestore() throws IOException {
    Cluster old = cluster(1);
    Database before = connect(old.options());
    long home = before.update(tx -> tx.createApart(VALUE));
    long[] deleted = create(before, home);
    before.write(tx -> LongStream.of(deleted).forEach(tx::delete));
    assertLeadNowhere(connect(restored(old, backup(old)).options()), home, deleted);
  }

  @Test
  void idsMadeAfterABackupLeadNowhereAfterItsRestore() throws IOException {
    Cluster old = cluster(1);
    Database before = connect(old.options());
    long home = before.update(tx -> tx.createApart(VALUE));
    Path file = backup(old);
    long[] later = create(before, home);
    assertLeadNowhere(connect(restored(old, file).options()), home, later);
  }

  @Test
  void twoRestoresOfOneBackupShareNoNewIds() throws IOException {
    Cluster old = cluster(1);
    long home = connect(old.options()).update(tx -> tx.createApart(VALUE));
    Path file = backup(old);
    long[] inFirst = create(connect(restored(old, file).options()), home);
    assertLeadNowhere(connect(restored(old, file).options()), home, inFirst);
  }

  @Test
  void idsOfAnotherDatabaseLeadNowhere() throws IOException {
    long[] foreign = create(connect(cluster(1).options()), 0);
    assertLeadNowhere(connect(cluster(1).options()), 0, foreign);
  }

  @Test
  void aRehearsalAtOneNodesAddressGetsNoCommits() throws Exception {
    Cluster real = cluster(3);
    long home = connect(real.options()).update(tx -> tx.createApart(VALUE));
    Path file = backup(real);
    real.nodes().getLast().close();
    Cluster rehearsal = successor(real, List.of(real.addresses().getLast()));
    keelson("restore", file, rehearsal.at()).succeeds();
    Database observer = connect(rehearsal.options().withRehearsal(true));
    long restored = observer.read(View::commitNumber);

    List<Database> clients = new ArrayList<>();
    while (clients.size() < 16) {
      clients.add(connect(real.options()));
      clients.getLast().write(tx -> tx.create(VALUE, home));
    }
    real.nodes().get(1).close();
    assertThatThrownBy(() -> connect(real.options().withTimeout(Duration.ofSeconds(8))))
        .as("a new client, while the one real node that is up has no quorum")
        .isInstanceOf(UnavailableException.class);
    real.stop();
    assertThrownWithin(
            Duration.ofSeconds(5), () -> clients.getFirst().write(tx -> tx.create(VALUE)))
        .isInstanceOf(KeelsonException.class);
    assertThatThrownBy(() -> connect(real.options().withTimeout(Duration.ofSeconds(8))))
        .as("a new client, while no real node answers")
        .isInstanceOf(UnavailableException.class);
    assertThat(observer.<Long>read(View::commitNumber)).isEqualTo(restored);
  }

  @Test
  void noStartingProgramUsesARehearsalWhateverItsAddressesAndCacheFile() throws Exception {
    Cluster real = cluster(1);
    ClientOptions cached = real.options().withCacheFile(scratch.resolve("cache"));
    long id;
    try (Database database = Database.connect(cached)) {
      id = database.update(tx -> tx.createApart(VALUE));
    }
    Path file = backup(real);
    real.stop();
    Cluster rehearsal = successor(real, real.addresses());
    keelson("restore", file, rehearsal.at()).succeeds();

    for (ClientOptions options : List.of(cached, real.options())) {
      assertThatThrownBy(() -> connect(options.withTimeout(BRIEF)).write(tx -> tx.create(VALUE)))
          .isInstanceOf(UnavailableException.class);
    }
    try (Admin admin = Admin.connect(real.options().withTimeout(BRIEF))) {
      assertThatThrownBy(() -> admin.revoke("eve")).isInstanceOf(UnavailableException.class);
    }
    keelson("backup", scratch.resolve("nightly"), "--timeout=2s", rehearsal.at()).exitsWith(1);
    assertThat(keelson("status", rehearsal.at()).succeeds()).contains("rehearsal");
    keelson("get", id, "--rehearsal", rehearsal.at()).succeeds();
    keelson("promote", GONE, rehearsal.at()).succeeds();
    keelson("promote", GONE, rehearsal.at()).succeeds();
    connect(real.options()).write(tx -> tx.put(id, VALUE));
  }

  @Test
  void aTransactionOfOverwritesDoesNotCommitIntoARestore() throws Exception {
    record Pipe(String name) {}
    Cluster old = cluster(1);
    Keelson db = Keelson.of(connect(old.options()));
    Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe("backed up")));
    Path file = backup(old);
    try (var tx = db.begin()) {
      tx.overwrite(pipe, new Pipe("from the lost history"));
      old.stop();
      keelson("restore", "--promote", GONE, file, successor(old, old.addresses()).at()).succeeds();
      assertThatThrownBy(tx::commit).isInstanceOf(DatabaseReplacedException.class);
    }
    assertThat(db.<Pipe>read(view -> view.get(pipe)).name()).isEqualTo("backed up");
  }

  @Test
  void anImportDoesNotGoOnInARestoreThatLacksSomeOfIt() throws Exception {
    Cluster old = cluster(1);
    Database db = connect(old.options());
    StringBuilder lines = new StringBuilder("{\"root\":\"first\",\"id\":0}\n");
    for (int id = 0; id < 20_000; id++) {
      lines.append("{\"id\":").append(id).append(",\"bytes\":\"AQ==\"}\n");
    }
    List<Path> files = new ArrayList<>();
    Reporter restoring =
        status -> {
          if (status.get().startsWith("Stored 8,192")) {
            files.add(backup(old));
          } else if (status.get().startsWith("Stored 16,384")) {
            replace(old, files.getFirst());
            db.read(View::commitNumber);
          }
        };
    var input = new ByteArrayInputStream(lines.toString().getBytes(UTF_8));
    assertThatThrownBy(() -> new Importer(db, false, restoring).run(input, scratch))
        .hasMessageContainingAll("restored", "Nothing was imported");
    try (Snapshot left = db.snapshot()) {
      assertThat(left.roots()).isEmpty();
      left.scan((id, _) -> fail("Object %d is left", id));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"addIndex", "dropIndex", "copy"})
  void aCallOfManyCommitsDoesNotGoOnInARestore(String call) throws Exception {
    record Part(String tag) {}
    var byTag = KeyIndex.of(Part.class, "tag", String.class);
    Cluster old = cluster(1);
    Keelson db = Keelson.of(connect(old.options()));
    Table<Part> parts = db.update(tx -> tx.createTable(Part.class, byTag));
    db.write(tx -> parts.create(tx, new Part("V-1")));
    // The backup has the call's first commit, and lacks its next.
    AtomicInteger commits = new AtomicInteger(call.equals("copy") ? -1 : 0);
    List<Path> files = new ArrayList<>();
    InvocationHandler restoring =
        (_, method, arguments) -> {
          int commit =
              List.of("write", "update").contains(method.getName()) ? commits.incrementAndGet() : 0;
          if (commit == 2) {
            files.add(backup(old));
          } else if (commit == 3) {
            replace(old, files.getFirst());
            db.raw().read(View::commitNumber);
          }
          try {
            return method.invoke(db.raw(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    Class<?>[] roles = {Database.class, Copier.Loader.class};
    Keelson tool =
        Keelson.of(
            (Database) Proxy.newProxyInstance(getClass().getClassLoader(), roles, restoring));
    assertThatThrownBy(
            () -> {
              switch (call) {
                case "addIndex" -> tool.addIndex(parts, byTag.unique());
                case "dropIndex" -> tool.dropIndex(parts, byTag);
                default -> tool.copy(parts, Root.ofTable("sister", Part.class), Shared.of());
              }
            })
        .isInstanceOf(DatabaseReplacedException.class);
  }

  @Test
  void aFollowedQueryIsNotFooledByAVersionOfAnotherHistory() throws Exception {
    record Part(String tag) {}
    Cluster cluster = cluster(1);
    Keelson db = Keelson.of(connect(cluster.options()));
    Table<Part> parts = db.update(tx -> tx.createTable(Part.class));
    Ref<Part> part = db.update(tx -> parts.create(tx, new Part("copied")));
    cluster.stop();
    File data = cluster.folder().path().toFile();
    File copy = scratch.resolve("copy").toFile();
    FileUtils.copyDirectory(data, copy);
    restart(cluster);

    BlockingQueue<List<String>> told = new LinkedBlockingQueue<>();
    Semaphore mayGoOn = new Semaphore(1);
    try (Watch _ =
        db.follow(
            parts::all,
            matches -> {
              told.add(
                  matches.present().stream().map(one -> one.value().orElseThrow().tag()).toList());
              mayGoOn.acquireUninterruptibly();
            })) {
      long lost = db.write(tx -> tx.put(part, new Part("lost")));
      try {
        assertThat(List.of(told.take(), told.take()))
            .containsExactly(List.of("copied"), List.of("lost"));
        cluster.stop();
        FileUtils.deleteDirectory(data);
        FileUtils.moveDirectory(copy, data);
        restart(cluster);
        assertThat(db.write(tx -> tx.put(part, new Part("other")))).isEqualTo(lost);
        db.write(tx -> parts.create(tx, new Part("later")));
      } finally {
        mayGoOn.release(Integer.MAX_VALUE);
      }
      assertThat(told.take()).containsExactlyInAnyOrder("other", "later");
    }
  }

  @Test
  void aToolsConnectionDoesNotFollowARestore() throws Exception {
    Cluster old = cluster(1);
    long id = connect(old.options()).update(tx -> tx.createApart(VALUE));
    try (AdminClient tool = AdminClient.connect(old.options()).inOneDatabase()) {
      tool.describe();
      replace(old, backup(old));
      long now = connect(old.options()).read(View::commitNumber);
      List<ThrowingCallable> calls =
          List.of(
              tool::describe,
              () -> tool.scan(now, id, -1, _ -> {}),
              () -> tool.load(List.of(new Write(id, Write.Kind.BLIND, VALUE)), _ -> {}),
              () -> tool.database().snapshot(),
              () -> tool.database().read(View::roots));
      calls.forEach(call -> assertThatThrownBy(call).isInstanceOf(DatabaseReplacedException.class));
    }
  }

  @Test
  void aRunningProgramFollowsARestoreOnlyOnceItIsPromoted() throws Exception {
    Cluster old = cluster(1);
    Database client = connect(old.options());
    long id = client.update(tx -> tx.createApart(VALUE));
    Path file = backup(old);
    keelson("promote", GONE, old.at()).failsWith("no rehearsal");
    old.stop();
    Cluster target = successor(old, old.addresses());
    keelson("restore", file, target.at()).succeeds();
    restart(target);
    assertThrownWithin(Duration.ofSeconds(4), () -> client.read(view -> view.get(id)))
        .isInstanceOf(UnavailableException.class);
    keelson("promote", GONE, target.at()).succeeds();
    restart(target);
    assertThat(client.<byte[]>read(view -> view.get(id))).isEqualTo(VALUE);
  }

  @Test
  void whatIsTriedOnARehearsalReachesNoLiveDatabaseUnasked() throws Exception {
    Cluster real = cluster(1);
    long id = connect(real.options()).update(tx -> tx.createApart(VALUE));
    assertThatThrownBy(() -> connect(real.options().withRehearsal(true).withTimeout(BRIEF)))
        .isInstanceOf(UnavailableException.class);
    Cluster rehearsal = successor(real, addresses(1));
    keelson("restore", backup(real), rehearsal.at()).succeeds();
    Path cache = scratch.resolve("cache");
    Database trial = connect(rehearsal.options().withRehearsal(true).withCacheFile(cache));
    trial.write(tx -> tx.put(id, new byte[] {2}));
    assertThat(cache).doesNotExist();

    real.stop();
    keelson("promote", GONE, rehearsal.at()).failsWith("--keep-changes");
    keelson("promote", GONE, "--keep-changes", rehearsal.at()).succeeds();
    assertThrownWithin(BRIEF, () -> trial.write(tx -> tx.put(id, new byte[] {3})))
        .isInstanceOf(KeelsonException.class);
    assertThat(connect(rehearsal.options()).<byte[]>read(view -> view.get(id))).containsExactly(2);
  }

  @Test
  void noNumberOfTheOriginalOrOfAnotherRestoreIsUsedAgain() throws Exception {
    Cluster old = cluster(1);
    Database original = connect(old.options());
    long kept = original.update(tx -> tx.createApart(VALUE));
    long gone = original.update(tx -> tx.createApart(VALUE));
    Path full = backup(old);
    original.write(tx -> tx.delete(gone));
    Path changes = scratch.resolve("changes");
    keelson("backup", changes, "--since", full, old.at()).succeeds();
    long last = 0;
    for (int i = 0; i < 20; i++) {
      last = original.write(tx -> tx.put(kept, VALUE));
    }

    old.stop();
    List<Long> numbers = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      Cluster target = successor(old, addresses(1));
      Run promotion = keelson("restore", "--promote", GONE, full, changes, target.at());
      if (i > 0) {
        promotion.failsWith("other promoted restores");
        promotion = keelson("promote", GONE, "--abandon-later-commits", target.at());
      }
      promotion.succeeds();
      Database database = connect(target.options());
      numbers.add(database.read(view -> view.version(kept)));
      numbers.add(database.read(view -> view.version(gone)));
      numbers.add(database.write(tx -> tx.put(kept, VALUE)));
      keelson("get", gone, target.at()).failsWith("deleted before the history begins");
      target.stop();
    }
    assertThat(numbers).doesNotHaveDuplicates();
    assertThat(Collections.min(numbers)).isGreaterThan(last);
  }

  @Test
  void aFinishedRestoreSucceedsAgainAndAnotherBackupDoesNot() throws Exception {
    Cluster old = cluster(1);
    Database original = connect(old.options());
    long id = original.update(tx -> tx.createApart(VALUE));
    Path file = backup(old);
    original.write(tx -> tx.put(id, new byte[] {2}));
    Path later = scratch.resolve("later");
    keelson("backup", later, old.at()).succeeds();
    old.stop();

    Cluster target = successor(old, addresses(1));
    keelson("restore", file, target.at()).succeeds();
    keelson("restore", file, target.at()).succeeds();
    keelson("restore", later, target.at()).failsWith("not empty");
    keelson("restore", "--promote", GONE, file, target.at()).succeeds();
    keelson("restore", file, target.at()).succeeds();
    connect(target.options()).write(tx -> tx.delete(id));
    keelson("restore", file, target.at()).failsWith("not empty");
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void aBackupIsPrivateWhateverPartialFileWasThere() throws Exception {
    Cluster cluster = cluster(1);
    connect(cluster.options()).write(tx -> tx.create(VALUE));
    Path partial = Files.createFile(scratch.resolve("backup.partial"));
    Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString("rw-rw-rw-"));
    try (InputStream openedEarlier = Files.newInputStream(partial)) {
      assertThat(Files.getPosixFilePermissions(backup(cluster)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertThat(openedEarlier).isEmpty();
    }
  }

  @Test
  void addressesAtWhichNothingListensDoNotKeepANewClientOut() throws IOException {
    Cluster real = cluster(1);
    List<String> dead = addresses(2);
    ClientOptions options = ClientOptions.of(dead.get(0), real.addresses().getFirst(), dead.get(1));
    assertThat(
            connect(options.withCredentials(real.folder().admin())).<Long>read(View::commitNumber))
        .isZero();
  }

  @Test
  void nodesThatJoinedDuringASessionCountAgainstARehearsal() throws Exception {
    Cluster real = cluster(1);
    Database client = connect(real.options());
    client.write(tx -> tx.create(VALUE));
    Path file = backup(real);
    try (Admin admin = Admin.connect(real.options())) {
      List<String> added = addresses(2);
      admin.addNode(11, added.get(0), "");
      admin.addNode(12, added.get(1), "");
    }
    client.read(View::commitNumber);
    real.stop();
    keelson("restore", "--promote", GONE, file, successor(real, real.addresses()).at()).succeeds();
    assertThrownWithin(BRIEF, () -> client.write(tx -> tx.create(VALUE)))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void aClientThatStaysUpSeesOnlyTheWholeRestore() throws Exception {
    Cluster old = cluster(1);
    Database client = connect(old.options());
    Database impatient = connect(old.options());
    long id = client.update(tx -> tx.createApart(VALUE));
    Path file = backup(old);
    BlockingQueue<List<Watch.Change>> changes = new LinkedBlockingQueue<>();
    client.watch(new long[] {id}, changes::add);
    OpenTransaction open = client.begin();
    open.put(id, new byte[] {2});

    old.stop();
    Cluster target = successor(old, old.addresses());
    assertThrownWithin(BRIEF, () -> impatient.read(view -> view.get(id)))
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> connect(old.options().withTimeout(BRIEF)))
        .isInstanceOf(UnavailableException.class);
    keelson("restore", "--promote", GONE, file, target.at()).succeeds();

    assertThat(changes.take()).map(Watch.Change::value).containsExactly(VALUE);
    assertThatThrownBy(open::commit)
        .hasMessageContaining("restored")
        .matches(thrown -> thrown.getClass().getPackage().equals(Database.class.getPackage()));
    client.write(tx -> tx.put(id, new byte[] {3}));
  }

  @Test
  void aClientThatStaysUpIgnoresAnEmptyDatabaseThatWaitsForNoRestore() throws Exception {
    Cluster old = cluster(1);
    Database client = connect(old.options());
    long id = client.update(tx -> tx.createApart(VALUE));
    old.stop();
    Cluster empty = start(old.addresses(), "--authority-from=" + old.folder().path(), "--empty");
    assertThat(connect(empty.options()).<Long>read(View::commitNumber)).isZero();
    assertThrownWithin(BRIEF, () -> client.read(view -> view.get(id)))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void aSiteIsAddedAgainUnderItsName() throws IOException {
    Cluster old = cluster(1);
    List<String> add = List.of("site", "add", "busan", addresses(1).getFirst());
    keelson(add, "--folder", old.folder().path(), old.at()).succeeds();
    Path file = backup(old);
    old.stop();
    Cluster restored = successor(old, old.addresses());
    keelson("restore", "--promote", GONE, file, restored.at()).succeeds();

    keelson(add, "--folder", restored.folder().path(), restored.at()).succeeds();

    assertThat(keelson("status", restored.at()).out()).contains("site-busan");
  }

  @Test
  void whatWasRevokedStaysOutAndNodeNumbersDoNotRepeat() throws IOException {
    Cluster old = cluster(1);
    String folder = "--folder=" + old.folder().path();
    for (String name : List.of("ann", "bob", "eve")) {
      keelson(
              "credentials",
              "issue",
              folder,
              "--name",
              name,
              "--role=admin",
              "--out",
              scratch.resolve(name))
          .succeeds();
    }
    // Only the backup knows of the first revocation, and only the folder of the others.
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("bob");
    }
    Path file = backup(old);
    keelson("credentials", "revoke", folder, "eve", old.at()).succeeds();
    keelson(
            "credentials",
            "revoke",
            folder,
            "admin",
            "--cluster",
            old.addresses().getFirst(),
            "--credentials",
            scratch.resolve("ann"))
        .succeeds();

    Cluster first = restored(old, file);
    connect(first.options().withCredentials(scratch.resolve("ann")));
    for (Path revoked :
        List.of(scratch.resolve("bob"), scratch.resolve("eve"), old.folder().admin())) {
      assertThatThrownBy(() -> connect(first.options().withCredentials(revoked)))
          .isInstanceOf(AccessDeniedException.class);
    }
    assertThat(first.folder().nodes()).containsExactly(2);
    assertThat(restored(old, file).folder().nodes()).containsExactly(3);
  }

  @Test
  void whatTheOriginalsFolderHasRevokedSinceTheTargetWasMadeStaysOut() throws IOException {
    Cluster old = cluster(1);
    String folder = "--folder=" + old.folder().path();
    Path file = backup(old);
    Cluster target = successor(old, addresses(1));
    ClientOptions ann = target.options().withCredentials(issue(old, "ann", "ann"));
    ClientOptions bob = target.options().withCredentials(issue(old, "bob", "bob"));

    keelson("credentials", "revoke", "ann", folder, old.at()).succeeds();
    keelson("restore", file, folder, target.at()).succeeds();
    assertThatThrownBy(() -> connect(ann.withRehearsal(true)))
        .isInstanceOf(AccessDeniedException.class);

    keelson("credentials", "revoke", "bob", folder, old.at()).succeeds();
    old.stop();
    keelson("promote", GONE, folder, target.at()).succeeds();
    assertThatThrownBy(() -> connect(bob)).isInstanceOf(AccessDeniedException.class);
    assertThat(target.folder().revoked()).containsExactlyInAnyOrder("ann", "bob", "node-1");
  }

  @Test
  void aTargetWhoseNodeTheOriginalsFolderHasSinceRevokedIsRefused() throws IOException {
    Cluster old = cluster(1);
    String folder = "--folder=" + old.folder().path();
    Path file = backup(old);
    old.stop();
    Cluster target = successor(old, addresses(1));
    old.folder().noteRevoked(List.of("node-2", "node-7"));

    keelson("restore", file, folder, target.at()).failsWith("--first-node 8");
    keelson("promote", GONE, folder, target.at()).failsWith("--first-node 8");
    try (AdminClient admin = AdminClient.connect(target.options()).ofEitherKind()) {
      assertThat(admin.describe().revoked()).isEmpty();
      assertThat(admin.describe().rehearsal()).isTrue();
    }
    Cluster next = start(addresses(1), "--authority-from=" + old.folder().path(), "--first-node=8");
    keelson("restore", "--promote", GONE, file, folder, next.at()).succeeds();
  }

  @Test
  void aNodeOfTheOriginalIsNotSaidToHaveLeftItsRestore() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    Cluster target = successor(old, old.addresses());
    keelson("restore", "--promote", GONE, file, target.at()).succeeds();
    keelson("drain-node", 1, "--folder", old.folder().path(), target.at()).failsWith("no node 1");
  }

  @Test
  void nodesThatAnotherAuthorityRevokedAreNotTakenForTheNewOnes() throws IOException {
    Cluster old = cluster(1);
    old.folder().noteRevoked(List.of("node-1"));
    Path ann = issue(old, "ann", "ann");
    Cluster fresh = cluster(1);
    Path renewed = issue(fresh, "ann", "renewed");
    for (String name : List.of("ca.pem", "cert.pem", "key.pem")) {
      Files.write(ann.resolve(name), Files.readAllBytes(renewed.resolve(name)));
    }
    connect(fresh.options().withCredentials(ann));
    // It replaces a list of 0.3.0's, which names no authority.
    assertThat(renewed.resolve(Credentials.REVOKED_FILE)).exists();
  }

  @Test
  void aTargetThatCouldRepeatARevokedNodesNumberIsRefused() throws IOException {
    Cluster old = cluster(1);
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("node-2");
      admin.revoke("node-7");
    }
    Path file = backup(old);
    old.stop();
    keelson("restore", file, successor(old, addresses(1)).at()).failsWith("--first-node 8");
    Cluster target =
        start(addresses(1), "--authority-from=" + old.folder().path(), "--first-node=8");
    keelson("restore", "--promote", GONE, file, target.at()).succeeds();
  }

  @Test
  void aRestoredClusterGrowsPastALaterNumberThatItsBackupHasRevoked() throws IOException {
    Cluster old = cluster(1);
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("node-7");
    }
    Path file = backup(old);
    old.stop();
    Cluster target = successor(old, addresses(1));
    keelson("restore", "--promote", GONE, file, target.at()).succeeds();

    try (Admin admin = Admin.connect(target.options())) {
      assertThatThrownBy(() -> admin.addNode(7, addresses(1).getFirst(), ""))
          .hasMessageContaining("revoked");
    }
    keelson("add-node", addresses(1), "--no-wait", "--folder", target.folder().path(), target.at())
        .succeeds();
    assertThat(target.folder().nodes()).containsExactly(2, 8);
  }

  @Test
  void aRestoredClusterGrowsPastANumberThatTheOriginalGaveOutAfterItsBackup() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster target = successor(old, addresses(1));
    String original = "--folder=" + old.folder().path();
    keelson("add-node", addresses(1), "--no-wait", original, old.at()).succeeds();
    old.stop();
    keelson("restore", "--promote", GONE, file, original, target.at()).succeeds();

    keelson("add-node", addresses(1), "--no-wait", "--folder", target.folder().path(), target.at())
        .succeeds();
    assertThat(old.folder().nodes()).containsExactly(1, 3);
    assertThat(target.folder().nodes()).containsExactly(2, 4);
  }

  @Test
  void aLiveClusterAndItsStandbysGiveOutDifferentNumbers() throws IOException {
    Cluster live = cluster(1);
    Path file = backup(live);
    Cluster first = successor(live, addresses(1));
    Cluster second = successor(first, addresses(1));
    for (Cluster standby : List.of(first, second)) {
      keelson("restore", file, standby.at()).succeeds();
      String own = "--folder=" + standby.folder().path();
      keelson("add-node", addresses(1), "--no-wait", "--rehearsal", own, standby.at()).succeeds();
    }
    keelson("add-node", addresses(1), "--no-wait", "--folder", live.folder().path(), live.at())
        .succeeds();
    assertThat(first.folder().nodes()).containsExactly(2, 4);
    assertThat(second.folder().nodes()).containsExactly(3, 5);
    assertThat(live.folder().nodes()).containsExactly(1, 6);
  }

  @Test
  void aStandbyThatCannotSeeTheLiveFolderGivesOutOtherNumbers() throws IOException {
    Cluster live = cluster(1);
    Cluster standby = successor(live, addresses(1));
    keelson("restore", backup(live), standby.at()).succeeds();
    Path authority = live.folder().path().resolve("authority");
    Path away = Files.move(authority, scratch.resolve("away"));
    String own = "--folder=" + standby.folder().path();
    List<String> added = addresses(1);
    keelson("add-node", added, "--no-wait", "--rehearsal", own, standby.at()).succeeds();
    Files.move(away, authority);
    keelson("add-node", addresses(1), "--no-wait", "--folder", live.folder().path(), live.at())
        .succeeds();
    assertThat(standby.folder().nodes()).doesNotContainAnyElementsOf(live.folder().nodes());

    int node = standby.folder().nodes().getLast();
    standby.nodes().add(Node.start(standby.folder().config(node), Tuning.forHeap(256 << 20)));
    keelson("add-node", added, "--rehearsal", own, standby.at()).succeeds();
  }

  @Test
  void aRevokedNodeShowsNoStatusToANameThatIsRevokedLater() throws IOException {
    Cluster live = cluster(3);
    try (Admin admin = Admin.connect(live.options());
        Admin ann = Admin.connect(live.options().withCredentials(issue(live, "ann", "ann")))) {
      admin.revoke("node-3");
      admin.revoke("ann");
      String revoked = live.addresses().getLast();
      assertThat(
              Waiting.poll(
                  Duration.ofMinutes(1),
                  () -> Optional.ofNullable(catchThrowable(() -> ann.status(revoked))),
                  Optional::isPresent))
          .hasValueSatisfying(e -> assertThat(e).hasMessageContaining("revoked"));
    }
  }

  @Test
  void aNodeThatWasRevokedWhileDownShowsNoStatusToARevokedName() throws IOException {
    Cluster live = cluster(3);
    try (Admin admin = Admin.connect(live.options());
        Admin ann = Admin.connect(live.options().withCredentials(issue(live, "ann", "ann")))) {
      live.nodes().getLast().close();
      admin.revoke("node-3");
      admin.revoke("ann");
      live.nodes().add(Node.start(live.folder().config(3), Tuning.forHeap(256 << 20)));
      assertThatThrownBy(() -> ann.status(live.addresses().getLast()))
          .hasMessageContaining("revoked");
    }
  }

  @Test
  void aRevocationIsNotedInTheFolderThatTheAdminsCredentialsLieIn() throws IOException {
    Cluster old = cluster(1);
    issue(old, "ann", "ann");
    Cluster live = restored(old, backup(old));
    keelson("credentials", "revoke", "ann", "--folder", old.folder().path(), live.at()).succeeds();
    assertThat(old.folder().revoked()).containsExactly("node-1", "ann");
    assertThat(live.folder().revoked()).containsExactly("node-1", "ann");
  }

  @Test
  void aRevocationIsNotedInAFolderWhoseNodesHaveMovedToTheirMachines() throws IOException {
    Cluster live = cluster(1);
    Cluster rehearsal = successor(live, addresses(1));
    keelson("restore", backup(live), rehearsal.at()).succeeds();
    // As a folder of 0.4.0, which leaves it to the nodes' settings to name the database.
    Files.deleteIfExists(live.folder().path().resolve("authority/database"));
    Files.move(live.folder().configFile(1), scratch.resolve("moved-1"));
    Files.move(rehearsal.folder().configFile(2), scratch.resolve("moved-2"));

    String elsewhere = "--folder=" + scratch.resolve("none");
    keelson("credentials", "revoke", "ann", elsewhere, live.at()).succeeds();
    keelson("credentials", "revoke", "bob", elsewhere, "--rehearsal", rehearsal.at()).succeeds();
    assertThat(live.folder().revoked()).containsExactly("ann");
    assertThat(rehearsal.folder().revoked()).containsExactly("ann", "bob");
  }

  @Test
  void aRestoreThatTheFolderRulesOutLoadsNothing() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster target = successor(old, addresses(1));
    old.folder().noteRevoked(List.of("admin-2"));
    keelson("restore", file, "--folder", old.folder().path(), target.at())
        .failsWith("has revoked admin-2");
    try (AdminClient admin = AdminClient.connect(target.options()).ofEitherKind()) {
      assertThat(admin.describe().restoring()).isTrue();
      assertThat(admin.describe().source()).isEmpty();
    }
  }

  @Test
  void aBackupThatNamesNoNodesRulesOutEveryNumberUpToARevokedOne() throws IOException {
    Cluster old = cluster(1);
    Path file = scratch.resolve("backup");
    var header = new Section.Header(old.folder().config(1).database(), 0, 0, List.of(2L));
    try (BackupWriter writer = new BackupWriter(file, header, List.of("node-7"), (_, _) -> {})) {
      writer.finish(Map.of());
    }
    keelson("restore", file, successor(old, addresses(1)).at()).failsWith("--first-node 8");
  }

  @Test
  void aStandbyTakesTheBackupOfAClusterThatHasRevokedALaterNumber() throws IOException {
    Cluster old = cluster(1);
    Cluster standby = successor(old, addresses(1));
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("node-3");
    }
    keelson("restore", backup(old), standby.at()).succeeds();
    assertThat(standby.folder().highestNode()).isEqualTo(3);
  }

  @Test
  void aNewNodeGetsNoNumberThatOnlyTheClusterKnowsToBeRevoked() throws IOException {
    Cluster live = cluster(1);
    try (Admin admin = Admin.connect(live.options())) {
      admin.revoke("node-2");
    }
    keelson("add-node", addresses(1), "--no-wait", "--folder", live.folder().path(), live.at())
        .succeeds();
    assertThat(live.folder().nodes()).containsExactly(1, 3);
  }

  @Test
  void aTargetThatRepeatsAMembersNumberIsRefused() throws IOException {
    Cluster old = cluster(1);
    try (Admin admin = Admin.connect(old.options())) {
      admin.addNode(2, addresses(1).getFirst(), "");
    }
    keelson("restore", backup(old), successor(old, addresses(1)).at()).failsWith("--first-node 3");
  }

  @Test
  void aStandbyTakesTheBackupOfAClusterThatHasGrownPastItsNumbers() throws IOException {
    Cluster old = cluster(1);
    Cluster standby = successor(old, addresses(1));
    keelson("add-node", addresses(1), "--no-wait", "--folder", old.folder().path(), old.at())
        .succeeds();
    keelson("restore", backup(old), standby.at()).succeeds();
    assertThat(standby.folder().highestNode()).isEqualTo(3);
  }

  @Test
  void numbersUnderAnotherAuthorityDoNotClash() throws IOException {
    Cluster old = cluster(3);
    keelson("restore", backup(old), successor(cluster(1), addresses(1)).at()).succeeds();
  }

  @Test
  void aCommitBeforeTheLoadingDoesNotPassForAFinishedRestore() throws IOException {
    Cluster old = cluster(1);
    connect(old.options()).write(tx -> tx.setRoot("ship", tx.create(VALUE)));
    Path file = backup(old);
    Cluster whole = successor(old, addresses(1));
    keelson("restore", file, whole.at()).succeeds();
    Cluster target = successor(old, addresses(1));
    try (AdminClient model = AdminClient.connect(whole.options()).ofEitherKind();
        AdminClient admin = AdminClient.connect(target.options()).ofEitherKind()) {
      // As if a run had been killed after its first step, and an admin's command had written.
      admin.beginRestore(0, model.describe().source());
      admin.database().write(tx -> tx.create(VALUE));
    }
    keelson("restore", file, target.at()).failsWith("not empty");
  }

  @Test
  void initTakesTheFirstNodeThatARestoreNames() throws IOException {
    Cluster old = cluster(1);
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("node-2");
    }
    Path file = backup(old);
    keelson("restore", file, successor(old, addresses(3)).at()).failsWith("--first-node 5");
    Cluster target =
        start(addresses(1), "--authority-from=" + old.folder().path(), "--first-node=5");
    keelson("restore", file, target.at()).succeeds();
  }

  @Test
  void anAdminCanLookAtAClusterThatWaitsForItsRestore() throws IOException {
    Cluster target = successor(cluster(1), addresses(1));
    for (String command : List.of("roots", "claims")) {
      keelson(command, "--rehearsal", target.at()).succeeds();
    }
  }

  @Test
  void aRehearsalLeavesTheLiveClustersFolderAlone() throws IOException {
    Cluster live = cluster(1);
    String folder = "--folder=" + live.folder().path();
    Cluster rehearsal = successor(live, addresses(1));
    keelson("restore", backup(live), rehearsal.at()).succeeds();
    keelson("credentials", "revoke", "admin", "--rehearsal", folder, rehearsal.at()).succeeds();
    assertThat(live.folder().revoked()).isEmpty();
    keelson("add-node", addresses(1), "--no-wait", "--rehearsal", folder, rehearsal.at())
        .failsWith("is not the folder");
  }

  @Test
  void aNodeThatARehearsalHasRevokedIsStillTrustedWhereItIsLive() throws IOException {
    Cluster live = cluster(1);
    Cluster rehearsal = successor(live, addresses(1));
    keelson("restore", backup(live), rehearsal.at()).succeeds();
    ClientOptions trial = rehearsal.options().withCredentials(live.folder().admin());
    try (Admin admin = Admin.connect(trial.withRehearsal(true))) {
      admin.revoke("node-1");
    }
    connect(trial.withRehearsal(true));
    ClientOptions both =
        ClientOptions.of(rehearsal.addresses().getFirst(), live.addresses().getFirst());
    try (Admin admin = Admin.connect(both.withCredentials(live.folder().admin()))) {
      assertThat(admin.status(live.addresses().getFirst()).node()).isOne();
    }
    connect(live.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void noNameThatOnlyTheBackupHasRevokedIsIssuedOrUsedForItsRestore() throws IOException {
    Cluster old = cluster(1);
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("bob");
      admin.revoke("admin-2");
    }
    Path file = backup(old);
    keelson("restore", file, successor(old, addresses(1)).at()).failsWith("has revoked admin-2");
    String folder = "--folder=" + restored(old, file).folder().path();
    keelson(
            "credentials",
            "issue",
            folder,
            "--name=bob",
            "--role=reader",
            "--out",
            scratch.resolve("bob"))
        .failsWith("was revoked");
  }

  /** Objects both near one and on pages of their own, which reach every shard. */
  private static long[] create(Database database, long home) {
    return database.update(
        tx ->
            LongStream.range(0, 200)
                .map(i -> i % 2 == 0 ? tx.create(VALUE, home) : tx.createApart(VALUE))
                .toArray());
  }

  private static void assertLeadNowhere(Database database, long home, long[] ids) {
    assertThat(create(database, home)).doesNotContain(ids);
    assertThat(database.<List<byte[]>>read(view -> view.getMany(ids))).containsOnlyNulls();
  }
}
