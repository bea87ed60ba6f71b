package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.View;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clashes are resolved by value, here in a session that is reopened and so has no bodies. */
class ResolveByValueTest {
  record Pipe(int bore) {}

  @StoredAs("Pipe")
  record NewerPipe(int bore, String coating) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose final Keelson ann = Keelson.connect(DATABASE.options().withName("ann"));
  @AutoClose final Keelson bob = Keelson.connect(DATABASE.options().withName("bob"));
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(10)));
  final Path file;
  ObjectEditingSession session;

  ResolveByValueTest(@TempDir Path folder) {
    file = folder.resolve("work");
    session = ann.edit(file);
  }

  @Test
  void aFurtherChangeIsMergedFromTheLastOne() {
    session.write("widen", tx -> tx.overwrite(pipe, new Pipe(11)));
    session.write("widen more", tx -> tx.overwrite(pipe, new Pipe(13)));
    bob.write(tx -> tx.put(pipe, new Pipe(110)));
    Clash outdated = clash();
    Edit merged = session.resolve(outdated, Pipe.class, ResolveByValueTest::addBoth);
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> tx.put(pipe, new Pipe(1110)));

    assertThat(session.clashes()).extracting(Clash::edit).containsExactly(merged);
    assertThatThrownBy(() -> session.resolve(outdated, Pipe.class, (_, mine, _) -> mine))
        .isInstanceOf(ConflictException.class);
    Clash further = clash();
    session.resolve(further, Pipe.class, ResolveByValueTest::addBoth);
    session.save();
    assertThat(bob.<Pipe>read(view -> view.get(pipe)).bore).isEqualTo(1113);
  }

  @Test
  void discardingAResolutionBringsTheClashBack() {
    session.write("widen", tx -> tx.overwrite(pipe, new Pipe(11)));
    bob.write(tx -> tx.put(pipe, new Pipe(12)));
    Clash clash = clash();
    session.discard(session.resolve(clash, Pipe.class, (_, mine, _) -> mine));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeletedObjectStaysDeletedOrComesBack(boolean keepsMine) {
    session.write("widen", tx -> tx.overwrite(pipe, new Pipe(11)));
    bob.write(tx -> tx.delete(pipe));
    Clash clash = clash();
    session.resolve(clash, Pipe.class, (_, mine, theirs) -> keepsMine ? mine : theirs);
    session.save();
    assertThat(bob.<Optional<Pipe>>read(view -> view.find(pipe)).isPresent()).isEqualTo(keepsMine);
  }

  @Test
  void aFieldThatThisProgramLacksIsNeverLost() {
    session.write("widen", tx -> tx.overwrite(pipe, new Pipe(11)));
    bob.write(tx -> tx.forcePut(pipe.as(NewerPipe.class), new NewerPipe(10, "zinc")));
    Clash clash = clash();

    assertThatThrownBy(() -> session.resolve(clash, Pipe.class, (_, mine, _) -> mine))
        .hasMessageContaining("coating");
    assertThatThrownBy(() -> session.resolve(clash, Pipe.class, (_, _, _) -> null))
        .hasMessageContaining("coating");
    assertThatThrownBy(() -> session.keepMine(clash)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void rootsAreMergedByName() {
    // These names have one hash code, and so are stored together.
    long other = bob.<Ref<Pipe>>update(tx -> tx.create(new Pipe(2))).id();
    session.write(
        "name", tx -> List.of("AaAa", "AaBB").forEach(name -> tx.raw().setRoot(name, pipe.id())));
    bob.write(tx -> List.of("BBBB", "AaBB").forEach(name -> tx.raw().setRoot(name, other)));
    Clash clash = clash();
    session.resolveEntry(clash, Pipe.class, (_, _, theirs) -> theirs);

    Map<String, Long> merged = Map.of("AaAa", pipe.id(), "AaBB", other, "BBBB", other);
    assertThat(session.raw().<Map<String, Long>>read(View::roots)).isEqualTo(merged);
    session.save();
    assertThat(bob.raw().<Map<String, Long>>read(View::roots)).isEqualTo(merged);
  }

  @Test
  void aReadSumCanBeAcceptedButNotADeletedOne() {
    Sum sum = bob.update(ObjectTransaction::createSum);
    session.write("add", tx -> sum.add(tx, sum.get(tx) + 1));
    bob.write(tx -> sum.add(tx, 10));
    Clash changed = clash();
    session.keepMine(changed);
    assertThat(session.clashes()).isEmpty();
    assertThat(session.<Long>read(sum::get)).isEqualTo(11);

    bob.write(sum::delete);
    for (Clash deleted : session.clashes()) {
      assertThatThrownBy(() -> session.keepMine(deleted)).hasMessageContaining("Discard");
    }
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  private Clash clash() {
    session.close();
    session = ann.edit(file);
    return session.clashes().getFirst();
  }

  private static Pipe addBoth(Pipe base, Pipe mine, Pipe theirs) {
    return new Pipe(mine.bore + theirs.bore - base.bore);
  }
}
