package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alternative whose edits take more than one commit may write. */
class LargeAlternativeTest {
  private static final int MESH_BYTES = 13 << 20;
  private static final String KEPT = "[1, 2, 3, 4, 5]";

  private final Scene scene = new Scene(cluster -> cluster.found(1, 1, 1));
  private final User ann = scene.connect(scene.leader());
  private final User bob = scene.connect(scene.leader());
  private final long mesh = bob.create(1)[0];
  private final EditingSession session = ann.call(db -> db.alternative("hull"));

  /** How many more commits are answered. */
  private int answered = Integer.MAX_VALUE;

  @BeforeEach
  void fairFiveTimes() {
    for (int revision = 1; revision <= 5; revision++) {
      fair(revision, MESH_BYTES);
    }
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            answered -= request instanceof Request.Commit ? 1 : 0;
            if (answered < 0
                && (request instanceof Request.Commit || request instanceof Request.Resolve)) {
              connection.loseAnswers();
            }
          }
        });
  }

  @Test
  void discardedEditsDoNotPileUp() {
    for (int revision = 6; revision < 20; revision++) {
      fair(revision, MESH_BYTES);
      ann.call(
          _ -> {
            session.discard(session.edits().getLast());
            return true;
          });
    }

    assertThat(storedBytes()).isLessThan(3L * 6 * MESH_BYTES);
    assertThat(viewedEdits()).isEqualTo(KEPT);
    assertThat(merged()).hasSize(MESH_BYTES).startsWith(5).endsWith(5);
  }

  /** The edit after one in doubt writes all edits anew, which takes five commits. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aRewriteThatIsCutShortChangesNothing(int commitsAnswered) {
    fairInDoubt(6, 0);
    String before = viewedEdits();

    fairInDoubt(7, commitsAnswered);
    assertThat(viewedEdits()).isEqualTo(before);

    fair(8, 1);
    assertThat(viewedEdits()).isEqualTo("[1, 2, 3, 4, 5, 8]");
    assertThat(storedBytes()).isLessThan(6L * MESH_BYTES);
    assertThat(merged()).containsExactly(8);
  }

  @Test
  void thePartsThatACrashLeftAreIgnored() {
    recover(); // A node that is still writing the five edits may refuse the discard's commit.
    answered = 0;
    assertThatThrownBy(
            () ->
                ann.call(
                    _ -> {
                      session.discard(session.edits().getLast());
                      return true;
                    }))
        .isInstanceOf(InDoubtException.class);
    recover();
    assertThat(viewedEdits()).isEqualTo("[1, 2, 3, 4]");
    fairInDoubt(6, 2);
    ann.workstation.crash();

    assertThat(viewedEdits()).isEqualTo("[1, 2, 3, 4]");
    assertThat(merged()).hasSize(MESH_BYTES).startsWith(4);
    assertThat(storedBytes()).isLessThan(2L * MESH_BYTES);
  }

  @Test
  void allItsEditsCanBeRedone() {
    bob.call(db -> db.write(tx -> tx.put(mesh, new byte[] {9})));
    ann.call(_ -> session.redo(session.clashes()));

    assertThat(viewedEdits()).isEqualTo(KEPT);
    ann.call(_ -> session.save());
    assertThat(bob.<byte[]>call(db -> db.read(view -> view.get(mesh)))).startsWith(5);
  }

  private void fair(int revision, int bytes) {
    byte[] value = new byte[bytes];
    Arrays.fill(value, (byte) revision);
    ann.call(_ -> session.write(Integer.toString(revision), tx -> tx.modify(mesh, _ -> value)));
  }

  private void fairInDoubt(int revision, int commitsAnswered) {
    answered = commitsAnswered;
    assertThatThrownBy(() -> fair(revision, 1)).isInstanceOf(InDoubtException.class);
    recover();
  }

  private void recover() {
    answered = Integer.MAX_VALUE;
    scene.world.run(15 * SECONDS);
  }

  private String viewedEdits() {
    return bob.call(db -> db.viewAlternative("hull").edits().toString());
  }

  private byte[] merged() {
    return bob.call(
        db -> {
          db.alternative("hull").save();
          return db.read(view -> view.get(mesh));
        });
  }

  private long storedBytes() {
    AtomicLong bytes = new AtomicLong();
    return bob.call(
        db -> {
          try (Snapshot snapshot = db.snapshot()) {
            snapshot.scan((_, value) -> bytes.addAndGet(value.length));
          }
          return bytes.get();
        });
  }
}
