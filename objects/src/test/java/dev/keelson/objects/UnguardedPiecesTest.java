package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Alternatives.Head;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.testkit.TestDatabase;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
            ((Tx) tx).restore(head.id(), newHead);
            ((Tx) tx).restore(large.id(), null);
          });
    }
  }

  @Test
  void theAlternativeSurvivesADeletionByAProgramThatHasReadThePiece() {
    assertSurvivesDeletion(true);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theAlternativeSurvivesABlindDeletion() {
    assertSurvivesDeletion(false);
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
