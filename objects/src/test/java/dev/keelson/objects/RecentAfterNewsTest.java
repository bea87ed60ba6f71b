package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.internal.Client;
import dev.keelson.testkit.TestDatabase;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session's recent view has all that the session has told of, in whatever way. */
class RecentAfterNewsTest {
  record Pipe(int bore) {}

  record Fitting(Ref<Pipe> pipe) {}

  private static final Duration AGE = Duration.ofHours(1);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(1)));
  final Ref<Fitting> fitting = bob.update(tx -> tx.create(new Fitting(pipe)));
  final ObjectEditingSession session = ann.edit();

  @Test
  void anEditThatThrew() {
    drawAndLetAColleagueWiden();
    Consumer<ObjectTransaction> refusal =
        tx -> {
          throw new IllegalArgumentException("The bore is " + tx.get(pipe).bore);
        };
    assertThatThrownBy(() -> session.write("fit", refusal)).hasMessage("The bore is 2");
    assertThat(redraw()).isEqualTo(new Pipe(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClashThatWasListedOrThrown(boolean isThrown) {
    var edit = session.write("fit", tx -> tx.modify(pipe, _ -> new Pipe(5)));
    drawAndLetAColleagueWiden();
    if (isThrown) {
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    } else {
      assertThat(session.clashes()).hasSize(1);
    }
    session.discard(edit);
    assertThat(redraw()).isEqualTo(new Pipe(2));
  }

  @Test
  void anUpdateThatFoundItsWorkDone() {
    RefSet<Pipe> hold = bob.update(tx -> tx.createSet(Pipe.class));
    assertThat(ann.<Boolean>readRecent(AGE, view -> hold.contains(view, pipe))).isFalse();
    bob.write(tx -> hold.add(tx, pipe));

    assertThat(ann.write(tx -> hold.add(tx, pipe))).isZero();

    assertThat(ann.<Boolean>readRecent(AGE, view -> hold.contains(view, pipe))).isTrue();
  }

  @Test
  void aSaveThatOnlyRead() {
    drawAndLetAColleagueWiden();
    session.save(tx -> assertThat(tx.get(pipe)).isEqualTo(new Pipe(2)));
    assertThat(redraw()).isEqualTo(new Pipe(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cached", "not cached", "recent"})
  void anObjectThatAnEditOnlyRefersTo(String how) {
    redraw();
    Ref<Pipe> spur = bob.update(tx -> tx.createApart(new Pipe(7)));
    if (how.equals("cached")) {
      ann.read(view -> view.get(spur));
    }
    Consumer<ObjectTransaction> choice = tx -> tx.modify(fitting, _ -> new Fitting(spur));
    if (how.equals("recent")) {
      session.writeRecent(AGE, "choose", choice);
    } else {
      session.write("choose", choice);
    }
    assertThat(redraw()).isEqualTo(new Pipe(7));
  }

  @Test
  void aLaterChangeOfWhatAnEditRefersToIsNoNews() {
    Ref<Pipe> spur = bob.update(tx -> tx.createApart(new Pipe(7)));
    session.readRecent(AGE, view -> view.get(spur));
    redraw();
    bob.write(tx -> tx.put(spur, new Pipe(8)));
    cacheTheChange();

    session.writeRecent(AGE, "drag", tx -> tx.put(fitting, new Fitting(pipe), new Fitting(spur)));

    assertThat(redraw()).isEqualTo(new Pipe(7));
  }

  @Test
  void norAreARecentEditThatThrewAndAnEmptyListOfClashes() {
    drawAndLetAColleagueWiden();
    cacheTheChange();
    Consumer<ObjectTransaction> refusal =
        tx -> {
          throw new IllegalArgumentException("The bore is " + tx.get(pipe).bore);
        };

    assertThatThrownBy(() -> session.writeRecent(AGE, "drag", refusal)).hasMessage("The bore is 1");
    assertThat(redraw()).isEqualTo(new Pipe(1));
    assertThat(session.clashes()).isEmpty();
    assertThat(redraw()).isEqualTo(new Pipe(1));
  }

  @Test
  void norIsAnUpdateThatOnlyReadANeighbourOfTheChange() {
    drawAndLetAColleagueWiden();
    cacheTheChange();

    ann.update(tx -> tx.get(fitting));

    assertThat(redraw()).isEqualTo(new Pipe(1));
  }

  /** The program has then not been told of it. */
  private void cacheTheChange() {
    Client client = (Client) ann.raw();
    client.fetcher.readIndex(client.session.cache(), client.fetcher.newDeadline());
  }

  private void drawAndLetAColleagueWiden() {
    redraw();
    bob.write(tx -> tx.put(pipe, new Pipe(2)));
  }

  private Pipe redraw() {
    return session.readRecent(AGE, view -> view.get(view.get(fitting).pipe));
  }
}
