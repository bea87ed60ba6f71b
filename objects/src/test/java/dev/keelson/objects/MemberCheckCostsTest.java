package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the checks of members' keys fetch. */
@Timeout(120)
class MemberCheckCostsTest {
  record Reading(Instant at, int sensor) {}

  private static final Instant NOON = Instant.parse("2027-01-10T12:00:00Z");

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  @AutoClose final Keelson other = Keelson.of(database.connect());

  @Test
  void aCheckByMicrosecondsPassesOverTheMembersWithTheSameTime() {
    var unique = KeyIndex.composite(Reading.class, Reading.class).unique();
    Table<Reading> table = db.update(tx -> tx.createTable(Reading.class, unique));
    db.write(tx -> IntStream.range(0, 20_000).forEach(n -> table.create(tx, new Reading(NOON, n))));
    long before = other.raw().stats().misses();

    other.write(
        tx -> Documents.noteInMicroseconds(tx, table.create(tx, new Reading(NOON, -1)).id()));

    assertThat(other.raw().stats().misses() - before).isLessThan(200);
  }

  @Test
  void aWatchFetchesTheDefinitionsOfManyTablesTogether() throws InterruptedException {
    List<Ref<Reading>> members =
        IntStream.range(0, 100).mapToObj(n -> db.update(this::memberOfANewTable)).toList();
    other.read(view -> view.getAll(members));
    var changes = new LinkedBlockingQueue<Change<Reading>>();
    try (var _ = other.watch(members, changes::addAll)) {
      long before = other.raw().stats().requests();
      db.write(tx -> members.forEach(member -> tx.put(member, new Reading(NOON, -1))));
      for (int i = 0; i < members.size(); i++) {
        changes.take();
      }

      assertThat(other.raw().stats().requests() - before).isLessThan(20);
    }
  }

  /** The table fills its page, and the member has another. */
  private Ref<Reading> memberOfANewTable(ObjectTransaction tx) {
    Table<Reading> table = tx.createTable(Reading.class);
    IntStream.range(0, 200).forEach(n -> table.create(tx, new Reading(NOON, n), table));
    Ref<Reading> member = tx.createApart(new Reading(NOON, 0));
    table.add(tx, member);
    return member;
  }
}
