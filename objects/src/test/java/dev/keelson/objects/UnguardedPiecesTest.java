package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.History;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Alternatives.Head;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large piece of an alternative lies in an ordinary slot, where release 0.5.0 put it. */
class UnguardedPiecesTest {
  private static final int HEADER_BYTES = "KEELSON WORK".length() + 1;

  @AutoClose final TestDatabase database = TestDatabase.start();
  final Database owner = database.connect();
  long piece;

  @BeforeEach
  void storeAsEarlierRelease() {
    try (var trial = owner.alternative("trial")) {
      trial.write("scan", tx -> tx.create(new byte[100_000]));
      long edit = owner.history().newest();
      History.Change large = owner.history().changes(edit, c -> c.before() == null).getFirst();
      History.Change head = owner.history().changes(edit, c -> c.before() != null).getFirst();
      piece = owner.update(tx -> tx.create(Objects.requireNonNull(large.after())));
      byte[] newHead = withOnlyPiece(Objects.requireNonNull(head.after()));
      owner.write(
          tx -> {
            ((Tx) tx).system().restore(head.id(), newHead);
            ((Tx) tx).system().restore(large.id(), null);
          });
    }
  }

  @Test
  void theAlternativeSurvivesADeletionByAProgramThatHasReadThePiece() {
    assertSurvivesDeletion(true);
  }

  @Test
  void theAlternativeSurvivesABlindDeletion() {
    assertSurvivesDeletion(false);
  }

  @Test
  void anUnreadPieceCannotBeReplaced() {
    assertThatThrownBy(() -> database.connect().write(tx -> tx.put(piece, new byte[1])))
        .hasMessageContaining("only Keelson writes");
    for (Consumer<Transaction> body :
        List.<Consumer<Transaction>>of(
            tx -> tx.modify(piece, _ -> new byte[1]), tx -> tx.overwrite(piece, new byte[1]))) {
      assertThatThrownBy(() -> database.connect().write(body))
          .hasMessageContaining("only Keelson writes");
      assertThatThrownBy(() -> database.connect().edit().write("replace", body))
          .hasMessageContaining("only Keelson writes");
    }
  }

  @Test
  void anOfflineDeletionIsRefusedAtTheSave(@TempDir Path folder) {
    ClientOptions laptop = database.options().withCacheFile(folder.resolve("cache"));
    Path file = folder.resolve("work");
    long neighbour = Ids.of(Ids.page(piece), Ids.SLOTS - 2);
    owner.write(tx -> ((Tx) tx).createAt(neighbour, new byte[1]));
    try (Database other = Database.connect(laptop)) {
      other.read(view -> Objects.requireNonNull(view.get(neighbour)));
      other.edit(file).close();
    }
    database.stopNode(1);
    try (Database other = Database.connect(laptop.withTimeout(Duration.ofMillis(200)))) {
      other.edit(file).write("tidy", tx -> tx.delete(piece));
    }
    database.startNode(1);

    EditingSession session = database.connect().edit(file);
    assertThatThrownBy(session::save).hasMessageContainingAll("only Keelson writes", "tidy");
    assertThat(owner.alternative("trial").save()).isPositive();
  }

  @Test
  void lookingAtALargeValueLeavesAnOverwriteBlind() {
    long scan = owner.update(tx -> tx.create(new byte[100_000]));
    EditingSession session = database.connect().edit();
    session.write("replace", tx -> tx.overwrite(scan, new byte[1]));
    owner.write(tx -> tx.put(scan, new byte[90_000]));
    assertThat(session.save()).isPositive();
  }

  private void assertSurvivesDeletion(boolean readsFirst) {
    try (Database other = database.connect()) {
      other.write(
          tx -> {
            if (readsFirst) {
              tx.get(piece);
            }
            tx.delete(piece);
          });
    } catch (IllegalArgumentException refusal) {
      // Only Keelson writes such an object.
    }
    assertThatCode(() -> owner.alternative("trial").save()).doesNotThrowAnyException();
  }

  private byte[] withOnlyPiece(byte[] stored) {
    Codec<Head> codec = Codec.of(Head.class);
    Head head = codec.decode(Input.ofOwn(stored, HEADER_BYTES, stored.length - HEADER_BYTES));
    Output changed = new Output();
    changed.append(stored, 0, HEADER_BYTES);
    codec.write(
        new Head(head.token(), head.writer(), head.edits(), new long[] {piece}, head.loose()),
        changed);
    return changed.toArray();
  }
}
