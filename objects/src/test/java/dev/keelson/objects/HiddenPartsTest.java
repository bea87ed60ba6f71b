package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.keelson.client.ConflictException;
import dev.keelson.client.History;
import dev.keelson.client.LockedException;
import dev.keelson.client.Watch;
import dev.keelson.objects.SessionFileTest.Zone;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A sum that has spread, and an index or a set that has split, still count as one object. */
class HiddenPartsTest {
  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose final Keelson ann = Keelson.connect(DATABASE.options().withName("ann"));
  @AutoClose final Keelson bob = Keelson.connect(DATABASE.options().withName("bob"));
  final Zone zone = ann.update(Zone::create);
  final long[] structures = {zone.weight().id(), zone.tags().id(), zone.pipes().id()};
  final BlockingQueue<List<Watch.Change>> told = new LinkedBlockingQueue<>();

  @Test
  void aClaimOrALockKeepsOthersOutAndLetsItsHolderIn() {
    grow();
    for (long id : structures) {
      ann.raw().claim("zone", id);
      assertOnlyAnnWrites();
      ann.releaseClaim("zone");
      try (var _ = ann.raw().lock(id)) {
        assertOnlyAnnWrites();
      }
    }
  }

  @Test
  void aClaimOrALockOnATableLeavesAMemberToItsOwnHolder() {
    Yard yard = ann.update(Yard::create);
    Ref<Yard.Part> plate = ann.update(tx -> yard.add(tx, "plate"));
    bob.claim("plate", plate);
    ann.raw().claim("parts", yard.parts().id());
    try (var _ = ann.raw().lock(yard.parts().id())) {
      assertThatThrownBy(() -> ann.write(tx -> tx.delete(plate)))
          .isInstanceOf(LockedException.class);
      bob.write(tx -> tx.delete(plate));
    }
  }

  @Test
  void aWatchFollowsAnIndexWhoseRootIsTooLargeToComeWithItsPage() throws InterruptedException {
    Index<String, Yard.Item> paths =
        bob.update(tx -> tx.createIndex(String.class, Yard.Item.class));
    Ref<Yard.Item> neighbour = bob.update(tx -> tx.create(new Yard.Item("tee"), paths));
    String folder = "p".repeat(196);
    bob.write(tx -> IntStream.range(1000, 2700).forEach(n -> paths.put(tx, folder + n, neighbour)));
    ann.update(tx -> tx.get(neighbour));

    try (var _ = ann.raw().watch(new long[] {paths.id()}, told::add)) {
      long commit = bob.write(tx -> paths.put(tx, folder + 2000, tx.create(new Yard.Item("bend"))));
      assertThat(told.poll(1, TimeUnit.MINUTES))
          .extracting(Watch.Change::id, Watch.Change::version)
          .containsExactly(tuple(paths.id(), commit));
    }
  }

  @Test
  void aWatchTellsOfEachChangeAsOneOfTheWhole() throws InterruptedException {
    grow();
    try (var _ = ann.raw().watch(structures, told::add)) {
      assertAllAreToldOfTheNextChanges();
    }
  }

  @Test
  void aWatchGoesOnAfterItsStructuresHaveGrown() throws InterruptedException {
    try (var _ = ann.raw().watch(structures, told::add)) {
      grow();
      assertAllAreToldOfTheNextChanges();
    }
  }

  @Test
  void theirVersionIsThatOfTheirLastChange() {
    grow();
    long commit = bob.write(tx -> zone.route(tx, 7));
    for (long id : structures) {
      assertThat(ann.raw().<Long>read(view -> view.version(id))).isEqualTo(commit);
    }
    long next =
        ann.write(
            tx -> {
              zone.route(tx, 7);
              for (long id : structures) {
                assertThat(tx.raw().version(id)).isEqualTo(commit);
              }
            });
    try (var then = ann.raw().history().asOf(commit)) {
      for (long id : structures) {
        assertThat(then.version(id)).isEqualTo(commit);
        assertThat(ann.raw().history().versions(id).limit(2).map(History.Revision::number))
            .containsExactly(next, commit);
      }
    }
  }

  @Test
  void anEditThatReadTheVersionClashesWithAChangeOfAPart() {
    grow();
    for (long id : structures) {
      try (var session = ann.edit()) {
        Ref<Yard.Item> note =
            session.update(
                "note", tx -> tx.keyed("note").create(new Yard.Item("at " + tx.raw().version(id))));
        long commit = bob.write(tx -> zone.route(tx, 7));
        assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
        session.redo(session.clashes());
        session.save();
        assertThat(bob.<Yard.Item>read(view -> view.get(note)))
            .isEqualTo(new Yard.Item("at " + commit));
      }
    }
  }

  @Test
  void theVersionsOfAnIndexAreAllItsCommitsWhileItGrowsAndShrinks() {
    Index<String, Yard.Item> paths =
        bob.update(tx -> tx.createIndex(String.class, Yard.Item.class));
    List<Long> commits = new ArrayList<>(List.of(bob.history().newest()));
    String folder = "p".repeat(196); // The branches are too large to come with their pages.
    Random random = new Random(1);
    for (int size : new int[] {5, 100, 100, 2500, 2500, 5000, 5000, 4000, 90, 3, 3, 200, 200}) {
      Ref<Yard.Item> item = bob.update(tx -> tx.create(new Yard.Item("tee")));
      int replaced = random.nextInt(size);
      commits.addFirst(
          bob.write(
              tx -> {
                for (int n = 0; n < 5000; n++) {
                  if (n >= size) {
                    paths.remove(tx, folder + n);
                  } else if (n == replaced || paths.get(tx, folder + n).isEmpty()) {
                    paths.put(tx, folder + n, item);
                  }
                }
              }));
      assertThat(ann.raw().<Long>read(view -> view.version(paths.id())))
          .isEqualTo(commits.getFirst());
    }

    assertThat(ann.raw().history().versions(paths.id()))
        .allMatch(each -> each.commit().orElseThrow().number() == each.number())
        .allMatch(each -> each.first() == (each.number() == commits.getLast()))
        .extracting(History.Revision::number)
        .isEqualTo(commits);
  }

  @Test
  void theVersionOfALargeObjectDoesNotFetchEachNewValue() {
    Random random = new Random(1);
    byte[] value = new byte[200_000];
    long id = bob.raw().update(tx -> tx.create(value));
    ann.raw().read(view -> view.version(id));
    long before = ann.raw().stats().bytesReceived();
    for (int i = 0; i < 5; i++) {
      random.nextBytes(value);
      long commit = bob.raw().write(tx -> tx.put(id, value));
      assertThat(ann.raw().<Long>read(view -> view.version(id))).isEqualTo(commit);
    }
    assertThat(ann.raw().stats().bytesReceived() - before).isLessThan(value.length);
  }

  @Test
  void norDoesThatOfOneWhoseValueWasAtHand() {
    byte[] value = new byte[200_000];
    long id = bob.raw().update(tx -> tx.create(value));
    ann.raw().read(view -> view.get(id));
    ann.raw().read(view -> view.version(id));
    long before = ann.raw().stats().bytesReceived();

    new Random(1).nextBytes(value);
    long commit = bob.raw().write(tx -> tx.put(id, value));

    assertThat(ann.raw().<Long>read(view -> view.version(id))).isEqualTo(commit);
    assertThat(ann.raw().stats().bytesReceived() - before).isLessThan(value.length);
  }

  @Test
  void norDoesThatOfOneThatChangesAllTheTime() {
    Random random = new Random(1);
    byte[] value = new byte[20_000];
    long id = bob.raw().update(tx -> tx.create(value));
    ann.raw().read(view -> view.version(id));
    long before = ann.raw().stats().bytesReceived();
    for (int i = 0; i < 300; i++) {
      random.nextBytes(value);
      long commit = bob.raw().write(tx -> tx.overwrite(id, value));
      assertThat(ann.raw().<Long>read(view -> view.version(id))).isEqualTo(commit);
    }
    assertThat(ann.raw().stats().bytesReceived() - before).isLessThan(5L * value.length);
  }

  private void grow() {
    bob.write(tx -> IntStream.range(0, 3000).forEach(bore -> zone.route(tx, bore)));
    ShipModel.spread(zone.weight(), bob, ann);
  }

  private void assertOnlyAnnWrites() {
    assertThatThrownBy(() -> bob.write(tx -> zone.route(tx, 7)))
        .isInstanceOf(LockedException.class);
    ann.write(tx -> zone.route(tx, 7));
  }

  private void assertAllAreToldOfTheNextChanges() throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      long commit = bob.write(tx -> zone.route(tx, 7));
      List<Long> changed = List.of();
      while (changed.isEmpty()) {
        List<Watch.Change> next = told.poll(1, TimeUnit.MINUTES);
        assertThat(next).isNotNull();
        changed =
            next.stream().filter(each -> each.version() == commit).map(Watch.Change::id).toList();
      }
      assertThat(structures).containsExactlyInAnyOrder(changed.toArray(Long[]::new));
    }
  }
}
