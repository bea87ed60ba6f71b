package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.LockedException;
import dev.keelson.client.Watch;
import dev.keelson.objects.SessionFileTest.Zone;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void aClaimOnATableKeepsOthersFromItsMembers() {
    Yard yard = ann.update(Yard::create);
    ann.raw().claim("parts", yard.parts().id());
    Ref<Yard.Part> plate = ann.update(tx -> yard.add(tx, "plate"));
    assertThatThrownBy(() -> bob.write(tx -> yard.add(tx, "pipe")))
        .isInstanceOf(LockedException.class);
    assertThatThrownBy(() -> bob.write(tx -> tx.delete(plate))).isInstanceOf(LockedException.class);
    bob.write(tx -> yard.catalogue().create(tx, new Yard.Item("tee")));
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theirVersionIsThatOfTheirLastChange() {
    grow();
    long commit = bob.write(tx -> zone.route(tx, 7));
    assertThat(bob.raw().<Long>read(view -> view.version(zone.weight().id()))).isEqualTo(commit);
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
