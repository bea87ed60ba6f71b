package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.objects.internal.codec.Marks;
import dev.keelson.protocol.Write;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

  static final KeyIndex<Drawing, String> BY_NUMBER =
      KeyIndex.of(Drawing.class, "number", String.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Table<Drawing> drawings = db.update(tx -> tx.createTable(Drawing.class, BY_NUMBER));
  final LinkedBlockingQueue<Change<CapitalDrawing>> changes = new LinkedBlockingQueue<>();

  @Test
  void anOfflineEditAddsNoMemberOfAnotherType(@TempDir Path folder) throws InterruptedException {
    Table<Pump> mistaken = Root.ofTable("any", Pump.class).handle(drawings.id());
    var options = database.options().withCacheFile(folder.resolve("cache"));
    try (Keelson laptop = Keelson.of(database.connect(options));
        var session = laptop.edit(folder.resolve("work"))) {
      Ref<Pump> spare = laptop.update(tx -> tx.create(new Pump("spare")));
      cutOff(laptop);

      assertThatThrownBy(() -> session.write("new", tx -> mistaken.create(tx, new Pump("P-1"))))
          .isInstanceOf(UnavailableException.class);
      assertThatThrownBy(() -> session.write("add", tx -> mistaken.add(tx, spare)))
          .isInstanceOf(UnavailableException.class);
      assertThat(session.edits()).isEmpty();
    }
  }

  @Test
  void aPrefetchedTableTakesOnlyItsOwnMembersOffline(@TempDir Path folder)
      throws InterruptedException {
    Table<Pump> mistaken = Root.ofTable("any", Pump.class).handle(drawings.id());
    var options = database.options().withCacheFile(folder.resolve("cache"));
    try (Keelson laptop = Keelson.of(database.connect(options));
        var session = laptop.edit(folder.resolve("work"))) {
      laptop.write(tx -> tx.prefetch(List.of(drawings)));
      cutOff(laptop);

      assertThatThrownBy(() -> session.write("new", tx -> mistaken.create(tx, new Pump("P-1"))))
          .isInstanceOf(WrongTypeException.class);
      session.write("new", tx -> drawings.create(tx, new Drawing("D-1")));
      database.startNode(1);
      session.save();
    }
    assertThat(db.<Long>read(view -> drawings.all(view).count())).isOne();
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
  void aChangeIsCheckedThoughItsTableWasNeverRead() throws InterruptedException {
    Ref<Drawing> member = db.update(tx -> tx.createApart(new Drawing("D-1")));
    db.write(tx -> drawings.add(tx, member));
    Change<CapitalDrawing> change;
    try (Keelson viewer = Keelson.of(database.connect());
        var _ = viewer.watch(member.as(CapitalDrawing.class), changes::add)) {
      db.write(tx -> tx.put(member, new Drawing("d-2")));
      change = changes.take();
      assertThatThrownBy(() -> viewer.write(_ -> change.value()))
          .isInstanceOf(WrongTypeException.class);
      cutOff(viewer);
      assertThatThrownBy(change::value).isInstanceOf(WrongTypeException.class);
    }
    assertThatThrownBy(change::value).isInstanceOf(WrongTypeException.class);
  }

  @Test
  void aChangeToAFieldThatIsNoLongerAKeyIsGivenInAnOutage() throws InterruptedException {
    Ref<Drawing> member = db.update(tx -> drawings.create(tx, new Drawing("D-1")));
    try (Keelson viewer = Keelson.of(database.connect());
        var _ = viewer.watch(member.as(CapitalDrawing.class), changes::add)) {
      db.write(tx -> tx.put(member, new Drawing("d-2")));
      assertThatThrownBy(changes.take()::value).isInstanceOf(WrongTypeException.class);
      db.dropIndex(drawings, BY_NUMBER);
      db.write(tx -> tx.put(member, new Drawing("d-3")));
      Change<CapitalDrawing> change = changes.take();
      cutOff(viewer);

      assertThat(change.value()).contains(new CapitalDrawing("D-3"));
    }
  }

  @Test
  void aValueThatNamesNoRealTableStopsNoWatch() throws InterruptedException {
    Ref<Drawing> member = db.update(tx -> tx.create(new Drawing("D-1")));
    byte[] plain = db.raw().read(view -> Objects.requireNonNull(view.get(member.id())));
    try (var _ = db.watch(member.as(CapitalDrawing.class), changes::add)) {
      for (long table : List.of(1L, member.id(), member.id() + (1L << 45), Long.MAX_VALUE)) {
        var write = new Write(member.id(), Write.Kind.BLIND, Marks.with(plain, table));
        db.raw()
            .write(
                tx -> {
                  Upkeep.bypass(tx);
                  Writer.load(tx, List.of(write));
                });
        assertThat(changes.take().value()).contains(new CapitalDrawing("D-1"));
      }
    }
  }

  private void cutOff(Keelson client) throws InterruptedException {
    database.stopNode(1);
    while (client.isOnline()) {
      Thread.sleep(5);
    }
  }
}
