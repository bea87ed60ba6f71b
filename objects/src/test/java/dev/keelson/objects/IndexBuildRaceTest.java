package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.testkit.TestDatabase;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two programs add one index, as tools do when they start. */
class IndexBuildRaceTest {
  record Part(String tag) {}

  static final KeyIndex<Part, String> TAG = KeyIndex.of(Part.class, "tag", String.class).unique();

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Table<Part> parts = db.update(tx -> tx.createTable(Part.class));
  final Ref<Part> valve = db.update(tx -> parts.create(tx, new Part("V-1")));

  @Test
  void aFailedBuildLeavesTheIndexThatAColleagueHasFinished() {
    db.write(tx -> parts.create(tx, new Part("V-1")));
    Keelson slow =
        overtakenBeforeCommit(
            3,
            () -> {
              db.write(tx -> tx.put(valve, new Part("V-2")));
              db.addIndex(parts, TAG);
            });
    assertThatThrownBy(() -> slow.addIndex(parts, TAG)).isInstanceOf(DuplicateKeyException.class);
    assertThat(db.<Boolean>read(view -> parts.has(view, TAG))).isTrue();
  }

  @Test
  void finishingADropLeavesTheIndexThatAColleagueHasAddedAgain() {
    db.addIndex(parts, TAG);
    assertThatThrownBy(() -> Keelson.of(CopyTest.dyingAfter(db.raw(), 1)).dropIndex(parts, TAG))
        .hasMessage("killed");
    AtomicInteger commits = new AtomicInteger();
    Runnable colleague =
        () -> {
          if (commits.incrementAndGet() == 2) {
            db.addIndex(parts, TAG);
          }
          assertThat(db.<Boolean>read(view -> parts.has(view, TAG))).isEqualTo(commits.get() >= 2);
        };
    Keelson.of(CopyTest.beforeEachCommit(db.raw(), colleague)).addIndex(parts, TAG);
  }

  /** The commits begin the build, fill the index, and begin the sweep. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aBuildThatADropOvertakesSaysSo(int commitsBefore) {
    AtomicInteger commits = new AtomicInteger();
    Database overtaken =
        (Database)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Database.class},
                (proxy, method, arguments) -> {
                  try {
                    Object result = method.invoke(db.raw(), arguments);
                    if (Set.of("write", "update").contains(method.getName())
                        && commits.incrementAndGet() == commitsBefore) {
                      db.dropIndex(parts, TAG);
                    }
                    return result;
                  } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                  }
                });
    assertThatThrownBy(() -> Keelson.of(overtaken).addIndex(parts, TAG))
        .hasMessage("The unique index on tag was dropped while it was being built");
  }

  private Keelson overtakenBeforeCommit(int commit, Runnable colleague) {
    AtomicInteger commits = new AtomicInteger();
    return Keelson.of(
        CopyTest.beforeEachCommit(
            db.raw(),
            () -> {
              if (commits.incrementAndGet() == commit) {
                colleague.run();
              }
            }));
  }
}
