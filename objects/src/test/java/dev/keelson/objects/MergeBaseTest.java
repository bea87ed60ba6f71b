package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A merge's base is what the session's value was made from, so a merge by field loses nothing. */
class MergeBaseTest {
  record Pipe(int bore, int length) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());

  @Test
  void aBodyThatOnlyChecksTheObjectStillWritesWhatWasShown() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    session.write(
        "widen", tx -> tx.find(pipe).ifPresent(_ -> tx.put(pipe, new Pipe(80, shown.length))));
    session.resolve(session.clashes().getFirst(), Pipe.class, (base, _, _) -> base);
    assertThat(session.<Pipe>read(view -> view.get(pipe))).isEqualTo(shown);
  }

  @Test
  @ExpectedToFail(
      value = "The value is like neither the displayed one nor the one that was read",
      withExceptions = AssertionError.class)
  void aFieldComputedFromTheDisplayHasThatBaseThoughTheBodyChecksTheObject() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    session.write(
        "lengthen",
        tx -> tx.find(pipe).ifPresent(_ -> tx.put(pipe, new Pipe(50, shown.length + 10))));
    session.resolve(session.clashes().getFirst(), Pipe.class, (base, _, _) -> base);
    assertThat(session.<Pipe>read(view -> view.get(pipe))).isEqualTo(shown);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void theBaseIsWhatTheBodyReadOrElseWhatWasShown(boolean bodyReads, boolean isReopened) {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = isReopened ? ann.alternative("wider " + pipe.id()) : ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 2)));
    session.write(
        "widen", tx -> tx.put(pipe, new Pipe(80, (bodyReads ? tx.get(pipe) : shown).length())));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    if (isReopened) {
      session.close();
      session = ann.alternative("wider " + pipe.id());
    }

    List<@Nullable Pipe> bases = new ArrayList<>();
    session.resolve(
        session.clashes().getFirst(),
        Pipe.class,
        (base, mine, _) -> {
          bases.add(base);
          return mine;
        });
    assertThat(bases).containsExactly(new Pipe(50, bodyReads ? 2 : 1));
  }
}
