package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.LockedException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The typed surface against a real database. */
class KeelsonTest {
  record Deck(String name, List<Ref<Pipe>> pipes) {}

  record Pipe(String name, int bore) {}

  @StoredAs("Pipe")
  record OldPipe(String name, UnknownFields rest) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson alice = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> pipe = alice.update(tx -> tx.create(new Pipe("P1", 50)));

  @Test
  void anotherClientFollowsARootAndItsReferences() {
    var root = Root.of("deck", Deck.class);
    assertThatThrownBy(() -> bob.read(tx -> tx.root(root)))
        .hasMessageContaining("no root named \"deck\"");
    Ref<Deck> deck =
        alice.update(tx -> tx.root(root, () -> tx.create(new Deck("A", List.of(pipe)), pipe)));

    List<Pipe> pipes = bob.read(tx -> tx.getAll(tx.get(tx.root(root)).pipes()));
    assertThat(pipes).containsExactly(new Pipe("P1", 50));
    Ref<Deck> again = bob.update(tx -> tx.root(root, () -> tx.create(new Deck("B", List.of()))));
    assertThat(again).isEqualTo(deck);
    bob.write(tx -> tx.removeRoot(root));
    assertThat(alice.<Optional<Ref<Deck>>>read(tx -> tx.findRoot(root))).isEmpty();
  }

  @Test
  void anOverwriteWithAMessageDoesNotConflict() {
    try (var tx = alice.begin()) {
      tx.overwrite(pipe, new Pipe("P1", 70));
      tx.setMessage("Widen it");
      bob.write(other -> other.put(pipe, new Pipe("P1", 60)));
      long commit = tx.commit();
      assertThat(alice.raw().history().commit(commit).message()).isEqualTo("Widen it");
    }
    assertThat(read(bob).bore()).isEqualTo(70);
  }

  @Test
  void forceDeletingWhatWasNotReadFetchesNothingHoweverMuchElseWasRead() {
    List<Ref<Pipe>> small = createPipes(20_000, "small");
    byte[] incompressible = new byte[75_000];
    new SplittableRandom(1).nextBytes(incompressible);
    List<Ref<Pipe>> large = createPipes(50, Base64.getEncoder().encodeToString(incompressible));
    bob.read(tx -> tx.getAll(small));
    long before = bob.stats().bytesReceived();
    bob.write(
        tx -> {
          tx.getAll(small);
          large.forEach(tx::forceDelete);
        });
    assertThat(bob.stats().bytesReceived() - before).isLessThan(100_000);
  }

  private List<Ref<Pipe>> createPipes(int count, String name) {
    return alice.update(
        tx -> IntStream.range(0, count).mapToObj(i -> tx.create(new Pipe(name, i))).toList());
  }

  @Test
  void aDecodedValueIsSharedUntilTheObjectChanges() {
    assertThat(read(bob)).isSameAs(read(bob));
    alice.write(tx -> tx.modify(pipe, p -> new Pipe(p.name(), p.bore() + 1)));
    assertThat(read(bob)).isEqualTo(new Pipe("P1", 51));
  }

  @Test
  void anOlderToolKeepsWhatItDoesNotKnow() {
    bob.write(tx -> tx.modify(pipe.as(OldPipe.class), old -> new OldPipe("renamed", old.rest())));
    assertThat(read(alice)).isEqualTo(new Pipe("renamed", 50));
  }

  @Test
  void aDeletedTargetIsNamedWithItsCommit() {
    long commit = alice.write(tx -> tx.delete(pipe));
    assertThatThrownBy(() -> read(bob))
        .isInstanceOf(NoSuchObjectException.class)
        .hasMessageStartingWith("Pipe#" + pipe.id() + " was deleted by commit " + commit);
    assertThat(bob.<Optional<Pipe>>read(tx -> tx.find(pipe))).isEmpty();
    assertThatThrownBy(() -> bob.write(tx -> tx.put(pipe, new Pipe("P1", 1))))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aDeletionThatIsNotCommittedBlamesNoCommit() {
    try (var tx = alice.begin()) {
      tx.delete(pipe);
      assertThatThrownBy(() -> tx.overwrite(pipe, new Pipe("P1", 1)))
          .isInstanceOf(NoSuchObjectException.class)
          .hasMessageContaining("deleted by this transaction");
      assertThatThrownBy(() -> tx.get(pipe)).hasMessageContaining("deleted by this transaction");
    }
    try (var session = alice.edit()) {
      session.write("delete", tx -> tx.delete(pipe));
      assertThatThrownBy(() -> session.write("read", tx -> tx.get(pipe)))
          .hasMessageContaining("not committed");
      assertThatThrownBy(() -> session.read(view -> view.get(pipe)))
          .hasMessageContaining("not committed");
    }
  }

  @Test
  void aWrongTypeIsNeitherReadNorReplaced() {
    Ref<Deck> wrong = pipe.as(Deck.class);
    assertThatThrownBy(() -> bob.read(tx -> tx.get(wrong)))
        .isInstanceOf(WrongTypeException.class)
        .hasMessage("Cannot read " + wrong + ": its type is Pipe, not Deck");
    assertThatThrownBy(() -> bob.write(tx -> tx.put(wrong, new Deck("A", List.of()))))
        .hasMessageEndingWith("its type is Pipe, and cannot become Deck");
    assertThat(read(bob)).isEqualTo(new Pipe("P1", 50));
    long plain = bob.raw().update(tx -> tx.create(new byte[] {1}));
    assertThatThrownBy(() -> bob.read(tx -> tx.get(Ref.of(Pipe.class, plain))))
        .hasMessageContaining("plain bytes");
  }

  @Test
  void anOpenTransactionConflictsUnlessItWritesBlindly() {
    try (var careful = bob.begin();
        var blind = bob.begin()) {
      careful.put(pipe, new Pipe("careful", 1));
      blind.overwrite(pipe, new Pipe("blind", 2));
      alice.write(tx -> tx.put(pipe, new Pipe("first", 3)));
      assertThat(careful.isDoomed()).isTrue();
      assertThatThrownBy(careful::commit).isInstanceOf(ConflictException.class);
      blind.commit();
    }
    assertThat(read(alice)).isEqualTo(new Pipe("blind", 2));
  }

  @Test
  void aLockKeepsOthersOut() {
    try (var _ = alice.lock(pipe)) {
      assertThat(bob.lockHolder(pipe)).isPresent();
      assertThatThrownBy(() -> bob.lock(pipe)).isInstanceOf(LockedException.class);
      alice.write(tx -> tx.put(pipe, new Pipe("mine", 1)));
    }
    assertThat(bob.lockHolder(pipe)).isEmpty();
  }

  @Test
  void aWatchGivesTypedValuesAndDeletions() throws InterruptedException {
    var changes = new LinkedBlockingQueue<Change<Pipe>>();
    try (var _ = bob.watch(pipe, changes::add)) {
      long commit = alice.write(tx -> tx.put(pipe, new Pipe("P1", 65)));
      Change<Pipe> change = changes.poll(30, TimeUnit.SECONDS);
      assertThat(change.ref()).isEqualTo(pipe);
      assertThat(change.version()).isEqualTo(commit);
      assertThat(change.value()).contains(new Pipe("P1", 65));
      alice.write(tx -> tx.delete(pipe));
      assertThat(changes.poll(30, TimeUnit.SECONDS).value()).isEmpty();
    }
  }

  @Test
  void aSnapshotStaysAsItWasAndTheOfflineViewReadsTheCache() {
    try (ObjectSnapshot snapshot = bob.snapshot()) {
      alice.write(tx -> tx.put(pipe, new Pipe("P1", 80)));
      assertThat(snapshot.get(pipe).bore()).isEqualTo(50);
    }
    assertThat(read(bob).bore()).isEqualTo(80);
    assertThat(bob.offline().getAll(List.of(pipe))).containsExactly(new Pipe("P1", 80));
  }

  private Pipe read(Keelson client) {
    return client.read(tx -> tx.get(pipe));
  }
}
