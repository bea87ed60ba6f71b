package dev.keelson.objects;

import static dev.keelson.objects.Yard.RESTS_ON;
import static dev.keelson.objects.Yard.TAG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.Commit;
import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.table.Copier;
import dev.keelson.client.internal.table.Dropper;
import dev.keelson.client.internal.table.IndexBuilder;
import dev.keelson.objects.Yard.Item;
import dev.keelson.objects.Yard.Part;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CopyTest {
  record Ship(
      Yard yard,
      RefSet<Item> approved,
      RefSet<Part> fitted,
      Index<String, Part> named,
      Sum grams) {}

  static final Root<Ref<Ship>> SISTER = Root.of("sister", Ship.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Yard yard = db.update(Yard::create);
  final Shared shared = Shared.of(yard.catalogue());
  final Ref<Ship> original =
      db.update(
          tx -> {
            Ship ship =
                new Ship(
                    yard,
                    tx.createSet(Item.class),
                    tx.createSet(Part.class),
                    tx.createIndex(String.class, Part.class),
                    tx.createSum());
            yard.items().forEach(item -> ship.approved.add(tx, item));
            Ref<Part> plate = yard.add(tx, "plate");
            for (int n = 0; n < 300; n++) {
              Ref<Part> part = yard.parts().create(tx, yard.part("p" + n).at(n).on(plate));
              ship.fitted.add(tx, part);
              ship.named.put(tx, "p" + n, part);
              ship.grams.add(tx, 1);
            }
            return tx.create(ship);
          });

  @Test
  void aSisterHasItsOwnPartsAndTheSameCatalogue() {
    Ref<Ship> copy = db.copy(original, SISTER, shared);
    Ship sister = db.read(view -> view.get(view.root(SISTER)));
    Table<Part> parts = sister.yard.parts();
    assertThat(copy).isNotEqualTo(original);
    assertThat(sister.yard.items()).isEqualTo(yard.items());
    assertThat(db.read(sister.yard::tags)).isEqualTo(db.read(yard::tags));
    db.write(tx -> yard.parts().all(tx).forEach(tx::delete));
    db.write(
        tx -> {
          Ref<Part> plate = parts.find(tx, TAG, "plate").orElseThrow();
          assertThat(parts.where(tx, RESTS_ON, plate))
              .hasSize(300)
              .containsAll(sister.fitted.stream(tx).toList());
          assertThat(sister.named.get(tx, "p77")).isEqualTo(parts.find(tx, TAG, "p77"));
          assertThat(sister.approved.stream(tx)).containsExactlyInAnyOrderElementsOf(yard.items());
          assertThat(sister.grams.get(tx)).isEqualTo(300);
        });
    assertThatThrownBy(() -> db.write(tx -> tx.delete(yard.items().getFirst())))
        .isInstanceOf(DanglingReferenceException.class);
    assertThatThrownBy(() -> db.copy(original, SISTER, shared)).hasMessageContaining("exists");
    assertThat(db.unfinishedCopies()).isEmpty();
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void ofACopysCommitsOnlyTheNamingIsUndoneAndItsObjectsStay() {
    long first = db.history().newest() + 1;
    db.copy(original, SISTER, shared);
    List<Long> copied = objects();
    List<String> undone = new ArrayList<>();
    for (long commit = db.history().newest(); commit >= first; commit--) {
      try {
        if (db.history().undo(commit) != Commit.NONE) {
          undone.add(db.history().commit(commit).message());
        }
      } catch (UndoRefusedException expected) {
        assertThat(expected).hasMessageNotContaining("Changed since");
      }
      assertThat(db.unfinishedCopies()).isEmpty();
    }
    assertThat(undone).containsExactly("Set the root of a copy");
    assertThat(db.<Boolean>read(view -> view.findRoot(SISTER).isEmpty())).isTrue();
    assertThat(objects()).isEqualTo(copied);
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void aTableIsSharedWholeOrNotAtAll() {
    assertThatThrownBy(() -> db.copy(original, SISTER, Shared.NOTHING.and(Item.class)))
        .hasMessageContaining("share the table");
    Ref<Ship> copy = db.copy(original, SISTER, Shared.NOTHING);
    assertThat(db.<Ship>read(view -> view.get(copy)).yard.items())
        .doesNotContainAnyElementsOf(yard.items());
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void aCopyThatIsKilledBeforeAnyOfItsCommitsLeavesNothingOnceItIsDiscarded() {
    List<Long> before = objects();
    for (int commits = 0; ; commits++) {
      Keelson doomed = Keelson.of(dyingAfter(db.raw(), commits));
      assertThatThrownBy(() -> doomed.copy(original, SISTER, shared)).hasMessage("killed");
      if (db.<Boolean>read(view -> view.findRoot(SISTER).isPresent())) {
        break;
      }
      assertThat(db.unfinishedCopies()).isEqualTo(commits < 2 ? List.of() : List.of("sister"));
      assertThat(db.discardCopy("sister")).isEqualTo(commits >= 2);
      assertThat(objects()).isEqualTo(before);
    }
    assertThat(db.discardCopy("sister")).isFalse();
    assertThat(db.<List<String>>read(view -> view.get(view.root(SISTER)).yard.tags(view)))
        .hasSize(301);
    assertThat(Yard.faults(db)).isEmpty();
  }

  @Test
  void aCopyStoresNothingMoreOnceAColleagueHasBegunToDiscardIt() {
    List<Long> before = objects();
    for (int commits = 2; ; commits++) {
      AtomicInteger left = new AtomicInteger(commits);
      List<Long> whenDiscarded = new ArrayList<>();
      Keelson overtaken =
          Keelson.of(
              beforeEachCommit(
                  db.raw(),
                  () -> {
                    if (left.getAndDecrement() == 0) {
                      assertThatThrownBy(() -> Copier.discard(dyingAfter(db.raw(), 1), "sister"))
                          .hasMessage("killed");
                      whenDiscarded.addAll(objects());
                    }
                  }));
      Throwable refusal = catchThrowable(() -> overtaken.copy(original, SISTER, shared));
      if (refusal == null) {
        break;
      }
      assertThat(refusal).hasMessageContaining("has been discarded");
      assertThat(objects()).isEqualTo(whenDiscarded);
      assertThat(db.discardCopy("sister")).isTrue();
      assertThat(objects()).isEqualTo(before);
    }
    assertThat(Yard.faults(db)).isEmpty();
  }

  /** A large copy or import enters its first members before it has read the last. */
  @Test
  void indexesAreBuiltBeforeTheTableThatTheyReferToIsMet() {
    long[] parts = db.read(view -> yard.parts().all(view).mapToLong(Ref::id).toArray());
    Dropper.detachAmong(db.raw(), new long[] {yard.parts().id(), yard.catalogue().id()});
    IndexBuilder.complete(db.raw(), LongStream.of(parts).iterator(), tx -> {});
    IndexBuilder.complete(db.raw(), yard.items().stream().mapToLong(Ref::id).iterator(), tx -> {});
    assertThat(Yard.faults(db)).isEmpty();
    assertThatThrownBy(() -> db.write(tx -> tx.delete(yard.items().getFirst())))
        .isInstanceOf(DanglingReferenceException.class);
  }

  @Test
  void twoDiscardsOfOneCopyBothEndAndLeaveNothing() {
    List<Long> before = objects();
    for (int overtakenAt = 2; overtakenAt < 8; overtakenAt++) {
      assertThatThrownBy(
              () ->
                  Copier.copy(
                      dyingAfter(db.raw(), 6),
                      yard.parts().id(),
                      "sister",
                      new Copier.Shared(Set.of(), Set.of())))
          .hasMessage("killed");
      AtomicInteger left = new AtomicInteger(overtakenAt);
      Runnable colleague =
          () -> {
            if (left.decrementAndGet() == 0) {
              assertThat(db.discardCopy("sister")).isTrue();
            }
          };
      Copier.discard(beforeEachCommit(db.raw(), colleague), "sister");
      assertThat(objects()).isEqualTo(before);
    }
  }

  @Test
  void aCopyMayHaveAsLongANameAsAnyRoot() {
    var name = Root.ofTable("n".repeat(Limits.NAME_CHARS), Yard.Part.class);
    Table<Yard.Part> copy = db.copy(yard.parts(), name, Shared.of(yard.catalogue()));
    assertThat(db.<Table<Yard.Part>>read(view -> view.root(name))).isEqualTo(copy);
  }

  static Database dyingAfter(Database database, int commits) {
    AtomicInteger left = new AtomicInteger(commits);
    return beforeEachCommit(
        database,
        () -> {
          if (left.getAndDecrement() <= 0) {
            throw new AssertionError("killed");
          }
        });
  }

  static Database beforeEachCommit(Database database, Runnable step) {
    return (Database)
        java.lang.reflect.Proxy.newProxyInstance(
            CopyTest.class.getClassLoader(),
            new Class<?>[] {Database.class, Copier.Loader.class},
            (proxy, method, arguments) -> {
              if (Set.of("write", "update").contains(method.getName())) {
                step.run();
              }
              try {
                return method.invoke(database, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }

  private List<Long> objects() {
    List<Long> ids = new ArrayList<>();
    try (Snapshot snapshot = db.raw().snapshot()) {
      snapshot.scan((id, value) -> ids.add(id));
    }
    return ids;
  }
}
