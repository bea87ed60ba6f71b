package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UnavailableException;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The checks of a member that need its table's definition, while no node answers. */
@Timeout(120)
class MembersInAnOutageTest {
  record Drawing(String number) {}

  @StoredAs("Drawing")
  record CapitalDrawing(String number) {
    CapitalDrawing {
      number = number.toUpperCase(Locale.ROOT);
    }
  }

  record Pump(String number) {}

  static final class StrangerWasSaved extends RuntimeException {}

  static final class GivenUnchecked extends RuntimeException {}

  static final KeyIndex<Drawing, String> BY_NUMBER =
      KeyIndex.of(Drawing.class, "number", String.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Table<Drawing> drawings = db.update(tx -> tx.createTable(Drawing.class, BY_NUMBER));
  final LinkedBlockingQueue<Change<CapitalDrawing>> changes = new LinkedBlockingQueue<>();

  @Test
  @ExpectedToFail(
      value = "The edit has no definition to check, and the save does not know the record",
      withExceptions = StrangerWasSaved.class)
  void anOfflineEditAddsNoMemberOfAnotherType(@TempDir Path folder) throws InterruptedException {
    Table<Pump> mistaken = Root.ofTable("any", Pump.class).handle(drawings.id());
    var options = database.options().withCacheFile(folder.resolve("cache"));
    try (Keelson laptop = Keelson.of(database.connect(options));
        var session = laptop.edit(folder.resolve("work"))) {
      laptop.write(tx -> tx.create(new Pump("spare")));
      cutOff(laptop);
      try {
        session.write("add", tx -> mistaken.create(tx, new Pump("P-1")));
        database.startNode(1);
        session.save();
      } catch (WrongTypeException | UnavailableException refused) {
        return;
      }
    }
    assertThat(db.<Long>read(view -> drawings.all(view).count())).isOne();
    throw new StrangerWasSaved();
  }

  @Test
  void aChangeIsCheckedByTheCachedDefinition() throws InterruptedException {
    db.write(tx -> drawings.create(tx, new Drawing("d-1")));
    Table<CapitalDrawing> capitals =
        Root.ofTable("any", CapitalDrawing.class).handle(drawings.id());
    db.follow(capitals::all, matches -> changes.addAll(matches.present())).close();
    cutOff(db);
    assertThatThrownBy(changes.take()::value)
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining("modify");
  }

  @Test
  @ExpectedToFail(
      value = "A change does not bring its table's definition",
      withExceptions = GivenUnchecked.class)
  void aChangeIsCheckedThoughItsTableWasNeverRead() throws InterruptedException {
    Ref<Drawing> member = db.update(tx -> tx.createApart(new Drawing("D-1")));
    db.write(tx -> drawings.add(tx, member));
    var options = database.options().withTimeout(Duration.ofSeconds(5));
    try (Keelson viewer = Keelson.of(database.connect(options));
        var _ = viewer.watch(member.as(CapitalDrawing.class), changes::add)) {
      db.write(tx -> tx.put(member, new Drawing("d-2")));
      Change<CapitalDrawing> change = changes.take();
      cutOff(viewer);
      try {
        assertThat(change.value()).contains(new CapitalDrawing("D-2"));
      } catch (WrongTypeException | UnavailableException refused) {
        return;
      }
      throw new GivenUnchecked();
    }
  }

  private void cutOff(Keelson client) throws InterruptedException {
    database.stopNode(1);
    while (client.isOnline()) {
      Thread.sleep(5);
    }
  }
}
