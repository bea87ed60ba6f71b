package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.View;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session goes by the names of roots, whichever of them share a bucket. */
class SessionRootsTest {
  private static final List<String> NAMES =
      IntStream.range(0, 10_000)
          .mapToObj(i -> "ship-" + i)
          .filter(name -> Roots.bucketOf(name) == Roots.bucketOf("keelson.alternatives"))
          .limit(4)
          .toList();
  private static final String MINE = NAMES.get(0);
  private static final String ADDED = NAMES.get(1);
  private static final String CHANGED = NAMES.get(2);
  private static final String REMOVED = NAMES.get(3);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Database ann = DATABASE.connect();
  @AutoClose final Database bob = DATABASE.connect();
  final long old = create();
  final long own = create();
  final long theirs = create();

  SessionRootsTest() {
    bob.write(
        tx -> {
          NAMES.forEach(name -> tx.setRoot(name, old));
          tx.removeRoot(ADDED);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"memory", "file", "alternative"})
  void keepingMyRootLeavesTheColleaguesOthers(String kind, @TempDir Path folder) {
    Supplier<EditingSession> open =
        () ->
            switch (kind) {
              case "file" -> ann.edit(folder.resolve("ann.work"));
              case "alternative" -> ann.alternative("trial");
              default -> ann.edit();
            };
    EditingSession session = open.get();
    session.read(view -> view.root(MINE));
    bob.write(tx -> tx.setRoot(CHANGED, own));
    session.write("name", tx -> tx.setRoot(MINE, own));
    bob.write(
        tx -> {
          tx.setRoot(ADDED, theirs);
          tx.setRoot(CHANGED, theirs);
          tx.removeRoot(REMOVED);
        });
    if (!kind.equals("memory")) {
      session.close();
      session = open.get();
    }
    Map<String, Long> right = Map.of(MINE, own, ADDED, theirs, CHANGED, theirs);
    assertThat(session.clashes()).isEmpty();
    assertThat(session.read(SessionRootsTest::ships)).isEqualTo(right);

    bob.write(tx -> tx.setRoot(MINE, theirs));
    assertThat(session.clashes()).extracting(Clash::key).containsExactly(Optional.of(MINE));
    session.clashes().forEach(session::keepMine);
    session.save();
    assertThat(bob.read(SessionRootsTest::ships)).isEqualTo(right);
  }

  @Test
  void showingOneRootShowsNoOther() {
    EditingSession session = ann.edit();
    session.read(view -> view.root(MINE));
    long commit = bob.write(tx -> tx.setRoot(MINE, theirs));
    bob.write(tx -> tx.setRoot(CHANGED, theirs));
    session.read(view -> view.root(CHANGED));
    session.write("name", tx -> tx.setRoot(MINE, own));
    assertThatThrownBy(session::save)
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining(MINE);

    Clash clash = session.clashes().getFirst();
    assertThat(clash.currentVersion()).isEqualTo(commit);
    session.resolveEntry(
        clash,
        (base, mine, other) -> {
          assertThat(Arrays.asList(base, mine, other)).containsExactly(old, own, theirs);
          return null;
        });
    session.save();
    assertThat(bob.read(SessionRootsTest::ships)).isEqualTo(Map.of(CHANGED, theirs, REMOVED, old));
  }

  @Test
  void aListOfTheRootsAndANestedReadClashByName() {
    EditingSession session = ann.edit();
    session.write("nested", _ -> ann.read(view -> view.root(CHANGED)));
    session.write("list", View::roots);
    bob.write(tx -> tx.setRoot(ADDED, theirs));
    assertThat(subjects(session)).containsExactly("list " + ADDED);
    bob.write(tx -> tx.setRoot(CHANGED, theirs));
    assertThat(subjects(session))
        .containsExactlyInAnyOrder("list " + ADDED, "list " + CHANGED, "nested " + CHANGED);
  }

  @Test
  void discardingOneRootKeepsAnotherOfItsBucket() {
    EditingSession session = ann.edit();
    var first = session.write("name", tx -> tx.setRoot(MINE, own));
    session.write("remove", tx -> tx.removeRoot(REMOVED));
    assertThat(session.discard(first)).containsExactly(first);
    session.save();
    assertThat(bob.read(SessionRootsTest::ships)).isEqualTo(Map.of(MINE, old, CHANGED, old));
  }

  private static List<String> subjects(EditingSession session) {
    return session.clashes().stream()
        .map(clash -> clash.edit().label() + " " + clash.key().orElse(""))
        .toList();
  }

  private static Map<String, Long> ships(View view) {
    Map<String, Long> roots = new TreeMap<>(view.roots());
    roots.keySet().retainAll(NAMES);
    return roots;
  }

  private long create() {
    return bob.update(tx -> tx.create(new byte[1]));
  }
}
