package dev.keelson.client.internal.editing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Outcome;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.client.internal.txn.Doubt;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An editing session beside its own saves, its other threads and its colleagues' roots. */
class EditorTest extends ScriptedTest {
  private static final long Z = Ids.of(12, 0);

  private Database db;
  private EditingSession session;

  @BeforeEach
  void open() {
    set(0, Z);
    db = cluster.connect();
    session = db.edit((_, _) -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noRunOfADisplayMixesItsEditsWithALaterSave(boolean discardsFirst) {
    EditingSession.Edit first = move(X, Y, 10);
    AtomicBoolean raced = new AtomicBoolean();
    List<Long> sums = new ArrayList<>();
    session.read(
        view -> {
          if (!raced.getAndSet(true)) {
            onAnotherThread(
                () -> {
                  if (discardsFirst) {
                    session.discard(first);
                  }
                  move(discardsFirst ? NEAR_X : Y, Z, 50);
                  move(Y, Z, 7);
                  return session.save();
                });
          }
          return sums.add(sum(view));
        });
    assertThat(sums).containsOnly(0L).hasSizeLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDisplayDoesNotMixItsEditsWithTheirSaveInDoubt(boolean committed) {
    move(X, Y, 10);
    saveInDoubt(committed, tx -> move(tx, Y, Z, 50));
    read(db, Z);
    if (committed) {
      assertThatThrownBy(() -> sum(session.offline())).isInstanceOf(UnavailableException.class);
    } else {
      assertThat(sum(session.offline())).isZero();
    }
    assertThat(session.read(EditorTest::sum)).isZero();
    assertThat(session.<Long>read(view -> value(view, Y))).isEqualTo(committed ? -40 : 10);
  }

  @Test
  void aDisplayDoesNotWaitForASaveThatHasNotCommitted() {
    move(X, Y, 10);
    AtomicReference<ScriptedCluster.Incoming> commit = new AtomicReference<>();
    List<Long> shown = new ArrayList<>();
    cluster.once(Request.Commit.class, commit::set);
    var save = CompletableFuture.supplyAsync(() -> session.save(tx -> move(tx, Y, Z, 50)));
    ScriptedCluster.awaitTrue(() -> commit.get() != null);
    set(0, NEAR_X);
    assertThat(session.<Long>read(view -> value(view, Y))).isEqualTo(10);

    // Now it has committed, and the display hears of that before the save does.
    Reply committed = commit.get().carryOut();
    read(db, Z);
    cluster.once(Request.Heartbeat.class, _ -> commit.get().answer(committed));
    session.read(view -> shown.add(sum(view)));
    assertThat(shown).containsOnly(0L);
    save.join();
  }

  @Test
  void aDisplayBesideAnUndecidedSaveNeverGoesBackToAnOldPage() {
    session.write("set", tx -> tx.put(X, bytes(value(tx, X) + 1)));
    inDoubt(false, session::save);
    // The cache stops following the page that the save writes, and keeps its old copy.
    cluster.forcesRarePath = true;
    set(1, NEAR_X);
    read(db, Z);
    cluster.forcesRarePath = false;
    set(5, NEAR_X, Z);
    // Reads that need no fetch make the next one try old copies.
    IntStream.range(0, 100).forEach(_ -> assertThat(read(db, Z)).isEqualTo(5));

    List<Long> shown = new ArrayList<>();
    session.read(view -> shown.addAll(List.of(value(view, NEAR_X), value(view, Z))));
    assertThat(shown).containsOnly(5L);
  }

  @Test
  void aDisplayThatEndsAfterASaveMakesNoClashWithIt() {
    move(X, Y, 10);
    session.read(
        view -> {
          view.commitNumber();
          sum(view);
          return onAnotherThread(session::save);
        });
    move(X, Y, 10);
    assertThat(session.clashes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOwnSaveHidesNoChangeOfAColleagueFromADisplay(boolean savesWhileDrawing) {
    session.read(
        view -> {
          view.commitNumber();
          value(view, X);
          return onAnotherThread(
              () -> {
                set(80, X);
                move(X, Y, 10);
                return savesWhileDrawing ? session.save() : 0;
              });
        });
    session.save();
    session.write(
        "from the display",
        tx -> {
          tx.get(X);
          tx.put(X, bytes(1));
        });
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void anOfflineDisplayThatDrawsAfterSavesMakesNoClashWithThem() {
    move(X, Y, 10);
    View view = session.offline();
    session.save();
    move(X, Y, 10);
    session.save();
    assertThat(value(view, X)).isEqualTo(-10);
    move(X, Y, 10);
    assertThat(session.clashes()).isEmpty();
  }

  @Test
  void aPutOfBytesOverAChangeSinceTheDisplayIsKeptOnlyOnPurpose() {
    session.read(EditorTest::sum);
    set(80, X);
    for (int saves = 0; saves < 2; saves++) {
      move(X, Y, 10);
      assertThatThrownBy(() -> session.redo(session.clashes())).hasMessageContaining("modify");
      session.keepMine(session.clashes().getFirst());
      session.save();
    }
    session.write("add", tx -> tx.modify(X, old -> bytes(value(tx, X) + 1)));
    session.save();
    assertThat(read(db, X)).isEqualTo(61);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDisplayThatThrowsDoesNotWaitForAnEdit(boolean clashes) {
    move(X, Y, 10);
    if (clashes) {
      set(1, X);
    }
    Runnable display =
        () ->
            session.read(
                _ -> {
                  throw new NoSuchObjectException("deleted");
                });
    session.write(
        "waits for the display",
        _ ->
            onAnotherThread(
                () ->
                    assertThatThrownBy(display::run)
                        .isInstanceOf(
                            clashes ? ConflictException.class : NoSuchObjectException.class)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void untilADoubtIsResolvedEditsAndSavesOnAnyThreadDoNothing(boolean committed) {
    move(X, Y, 10);
    Consumer<Transaction> body = adding(1);
    saveInDoubt(committed, body);
    session.clashes(); // The session may learn the outcome, but the program has not.
    List<Runnable> calls =
        List.of(
            () -> session.save(body),
            () -> session.save(adding(100)),
            session::save,
            () -> move(X, Y, 1));
    for (Runnable call : calls) {
      assertDoesNothing(call);
      onAnotherThread(() -> assertDoesNothing(call));
    }
    assertThat(read(db, Z)).isEqualTo(committed ? 1 : 0);

    Outcome outcome =
        committed ? new Outcome.Committed(cluster.current(X).number()) : new Outcome.Aborted();
    assertThat(List.of(session.resolve(), session.resolve())).containsOnly(outcome);
    assertThat(session.edits()).hasSize(committed ? 0 : 1);
    session.save(body);
    assertThat(List.of(read(db, Y), read(db, Z))).containsExactly(10L, committed ? 2L : 1L);
  }

  @Test
  void aSecondDoubtHasItsOwnIdAndOutcome() {
    String first = saveInDoubt(true, adding(1));
    session.resolve();
    onAnotherThread(() -> move(X, Y, 10));
    String second = saveInDoubt(false, adding(1));

    assertThat(assertDoesNothing(() -> session.save(adding(1))))
        .isEqualTo(second)
        .isNotEqualTo(first);
    assertThat(session.resolve()).isEqualTo(new Outcome.Aborted());
    assertThat(session.save(adding(1))).isEqualTo(cluster.current(Y).number());
    assertThat(read(db, Z)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatingAPlainSaveResolvesIt(boolean committed) {
    move(X, Y, 10);
    inDoubt(committed, session::save);
    assertDoesNothing(() -> session.save(adding(1)));
    cluster.once(
        Request.Resolve.class,
        resolve -> resolve.answer(new Reply.Refused(Reply.Reason.DENIED, "not just now")));
    assertThat(catchThrowableOfType(InDoubtException.class, session::save).concernsThisCall())
        .isTrue();

    assertThat(session.save()).isEqualTo(cluster.current(X).number());
    move(X, Y, 1);
    session.save();
    assertThat(List.of(read(db, Y), read(db, Z))).containsExactly(11L, 0L);
  }

  @Test
  void aDoubtStandsIfResolvingFails() {
    assertThatThrownBy(session::resolve).isInstanceOf(IllegalStateException.class);
    saveInDoubt(true, adding(1));
    cluster.once(
        Request.Resolve.class,
        resolve -> resolve.answer(new Reply.Refused(Reply.Reason.DENIED, "not just now")));
    assertThatThrownBy(session::resolve).isInstanceOf(KeelsonException.class);
    assertDoesNothing(() -> session.save(adding(1)));
    assertThat(session.resolve()).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void aForgottenDoubtAboutABodyAloneEndsAsUnknown() {
    saveInDoubt(true, adding(1));
    forgetOutcomes();
    assertThat(session.resolve()).isEqualTo(new Outcome.Unknown());
    move(X, Y, 10);
    session.save();
    assertThat(List.of(read(db, Y), read(db, Z))).containsExactly(10L, 1L);
  }

  @Test
  void aRedoAcceptsOnlyVersionsThatWereListed() {
    EditingSession.Edit edit = move(X, Y, 10);
    set(5, X);
    assertThatThrownBy(session::redo).hasMessageContaining("clashes()");
    List<EditingSession.Clash> listed = session.clashes();
    set(7, Y);
    assertThatThrownBy(session::redo).isInstanceOf(ConflictException.class);
    session.clashes();
    assertThatThrownBy(() -> session.redo(listed)).isInstanceOf(ConflictException.class);
    assertThat(session.edits()).containsExactly(edit);

    session.redo();
    session.save();
    assertThat(List.of(read(db, X), read(db, Y))).containsExactly(-5L, 17L);
  }

  @Test
  void aRedoAcceptsAVersionThatWasShown() {
    session.write("copy", tx -> tx.modify(Y, _ -> tx.get(X)));
    set(5, X);
    session.read(view -> value(view, X));
    session.redo();
    session.save();
    assertThat(read(db, Y)).isEqualTo(5);
  }

  @Test
  void aRedoDoesNotAcceptWhatIsCommittedWhileItRuns() {
    AtomicBoolean races = new AtomicBoolean();
    session.write(
        "first",
        tx -> {
          tx.modify(X, old -> bytes(1));
          if (races.get()) {
            set(40, Y);
            db.snapshot().close();
          }
        });
    session.write("second", tx -> tx.modify(Y, old -> bytes(value(tx, X))));
    set(5, X);
    races.set(true);
    assertThatThrownBy(() -> session.redo(session.clashes())).isInstanceOf(ConflictException.class);
  }

  @Test
  void aRedoneEditThatTurnsToAnotherObjectRestsOnTheDisplayOfIt() {
    session.read(EditorTest::sum);
    session.write("choose", tx -> tx.modify(value(tx, X) == 0 ? Y : Z, _ -> bytes(1)));
    set(5, X, Z);
    session.redo(session.clashes());
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    session.keepMine(session.clashes().getFirst());
    session.save();
    assertThat(read(db, Z)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDisplayDoesNotWaitForASaveThatAColleagueHasOvertaken(boolean changesX) {
    move(X, Y, 10);
    CompletableFuture<ScriptedCluster.Incoming> held = new CompletableFuture<>();
    cluster.once(Request.Commit.class, held::complete);
    FutureTask<Long> save = new FutureTask<>(session::save);
    Thread.ofPlatform().start(save);
    ScriptedCluster.Incoming commit = held.join();
    set(5, changesX ? X : Y);

    assertThat(session.<Long>read(view -> value(view, Y))).isEqualTo(10);
    assertThat(save.isDone()).isFalse();
    commit.answer(commit.carryOut());
    assertThatThrownBy(save::get).hasCauseInstanceOf(ConflictException.class);
  }

  @Test
  void aCallThatWaitedOutItsTimeoutBehindOneThatTimedOutWaitsNoLonger() {
    FutureTask<EditingSession.Edit> queued = new FutureTask<>(() -> move(X, Y, 10));
    Consumer<Transaction> timingOut =
        _ -> {
          awaitQueued(queued);
          cluster.compute(ScriptedCluster.options().timeout());
          throw new UnavailableException("scripted");
        };
    assertThatThrownBy(() -> session.write("first", timingOut)).hasMessage("scripted");
    assertThatThrownBy(queued::get).hasCauseInstanceOf(UnavailableException.class);
    move(X, Y, 10);
  }

  @Test
  void aCallWaitsForAnotherThreadsBodyUnlessItIsInterrupted() throws Exception {
    FutureTask<EditingSession.Edit> patient = new FutureTask<>(() -> move(X, Y, 10));
    FutureTask<EditingSession.Edit> interrupted = new FutureTask<>(() -> move(X, Y, 1));
    session.write(
        "long",
        _ -> {
          awaitQueued(patient);
          awaitQueued(interrupted).interrupt();
          ScriptedCluster.awaitTrue(interrupted::isDone);
          cluster.compute(ScriptedCluster.options().timeout().multipliedBy(2));
        });
    assertThatThrownBy(interrupted::get).hasCauseInstanceOf(UnavailableException.class);
    EditingSession.Edit made = patient.get();
    assertThat(session.edits()).hasSize(2).endsWith(made);
  }

  @Test
  void editsThatLeftNoTraceAreSavedOnceTheClusterHasForgottenTheDoubt() {
    move(X, Y, 10);
    saveInDoubt(false, adding(1));
    forgetOutcomes();
    set(5, X);
    assertThat(session.resolve()).isEqualTo(new Outcome.Aborted());
    session.redo(session.clashes());
    session.save(adding(1));
    assertThat(List.of(read(db, X), read(db, Y), read(db, Z))).containsExactly(-5L, 10L, 1L);
  }

  @Test
  void editsThatMayBeSavedCanOnlyBeDiscardedOnceTheClusterHasForgottenTheDoubt() {
    EditingSession.Edit first = move(X, Y, 10);
    long made = session.update("make", tx -> tx.create(bytes(1)));
    saveInDoubt(true, _ -> {});
    forgetOutcomes();
    assertThat(session.resolve()).isEqualTo(new Outcome.Unknown());
    assertThatThrownBy(session::save).hasMessageContaining("discard");
    assertThat(session.discard(first)).containsExactly(first);
    assertThatThrownBy(session::save).isInstanceOf(InDoubtException.class);
    assertThatThrownBy(session::redo).isInstanceOf(InDoubtException.class);
    assertThatThrownBy(() -> move(X, Y, 1)).isInstanceOf(InDoubtException.class);

    session.discard(session.edits().getFirst());
    assertThat(session.save()).isZero();
    session.write("name", tx -> tx.setRoot("deck", made));
    move(X, Y, 1);
    session.save();
    assertThat(read(db, Y)).isEqualTo(11);
  }

  @Test
  void aDoubtThatTheLastBodyThrowsIsNotTheSessions() {
    move(X, Y, 10);
    increment(db, Z);
    var other =
        new Doubt(cluster.model.identity, cluster.seen(Request.Commit.class).getLast().id());
    assertThatThrownBy(
            () ->
                session.save(
                    _ -> {
                      throw new InDoubtException(other.text());
                    }))
        .isInstanceOf(InDoubtException.class);
    session.save();
    assertThat(read(db, Y)).isEqualTo(10);
  }

  @Test
  void editsThatWereInDoubtBeforeARestoreCanBeDiscarded() {
    EditingSession.Edit edit = move(X, Y, 10);
    saveInDoubt(false, _ -> {});
    cluster.model = new ModelDatabase(8);
    set(0, X, Y);
    cluster.cutAll();
    read(db, X);
    assertThatThrownBy(session::save).isInstanceOf(KeelsonException.class);
    assertThat(session.resolve()).isEqualTo(new Outcome.Unknown());
    assertThat(session.discard(edit)).containsExactly(edit);
    move(X, Y, 3);
    session.save();
    assertThat(read(db, Y)).isEqualTo(3);
  }

  @Test
  void discardTakesBackTheEditThatNamedItsObject() {
    long made = session.update("make", tx -> tx.create(bytes(1)));
    session.write("name", tx -> tx.setRoot("deck", made));
    assertThat(session.discard(session.edits().getFirst())).hasSize(2);
    assertThatThrownBy(() -> session.write("name", tx -> tx.setRoot("deck", made)))
        .isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(() -> session.save(tx -> tx.setRoot("deck", made)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void redoLeavesNoRootToTheObjectThatItReplaces() {
    long made = session.update("copy", tx -> tx.create(tx.get(X)));
    session.write("name", tx -> tx.setRoot("deck", made));
    set(1, X);
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.edits()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEditIsNeverGivenRootsThatLackAColleagues(boolean namedDuringTheEdit) {
    String theirs =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "theirs-" + i)
            .filter(name -> Roots.bucketOf(name) == Roots.bucketOf("mine"))
            .findFirst()
            .orElseThrow();
    session.write("name", tx -> tx.setRoot("mine", X));
    Database colleague = cluster.connect();
    Runnable naming =
        () ->
            colleague.write(
                tx -> {
                  tx.setRoot(theirs, Z);
                  tx.put(Z, bytes(1));
                });
    List<Boolean> agreed = new ArrayList<>();
    Consumer<Transaction> body =
        tx -> {
          boolean named = tx.root(theirs).isPresent();
          if (namedDuringTheEdit) {
            naming.run();
            db.snapshot().close();
          }
          agreed.add(named == (value(tx, Z) == 1));
          tx.setRoot(theirs, Y);
        };
    if (!namedDuringTheEdit) {
      naming.run();
    }
    session.write("look", body);
    assertThat(agreed).containsExactly(true);
  }

  private static Consumer<Transaction> adding(long amount) {
    return tx -> tx.put(Z, bytes(value(tx, Z) + amount));
  }

  /** Returns the id of the save that stands in the way. */
  private static String assertDoesNothing(Runnable call) {
    InDoubtException refusal = catchThrowableOfType(InDoubtException.class, call::run);
    assertThat(refusal).hasMessageContaining("session.resolve()");
    assertThat(refusal.concernsThisCall()).isFalse();
    return refusal.transactionId();
  }

  private String saveInDoubt(boolean committed, Consumer<Transaction> last) {
    return inDoubt(committed, () -> session.save(last));
  }

  private String inDoubt(boolean committed, Runnable save) {
    cluster.once(
        Request.Commit.class,
        commit -> {
          if (committed) {
            commit.carryOut();
          }
          commit.answer(new Reply.Unknown());
        });
    cluster.once(Request.Resolve.class, resolve -> resolve.answer(new Reply.Unknown()));
    InDoubtException doubt = catchThrowableOfType(InDoubtException.class, save::run);
    assertThat(doubt.concernsThisCall()).isTrue();
    return doubt.transactionId();
  }

  private void forgetOutcomes() {
    cluster.always(
        Request.Resolve.class,
        resolve -> {
          resolve.answer(new Reply.Unknown());
          return true;
        });
  }

  private EditingSession.Edit move(long from, long to, long amount) {
    return session.write("move", tx -> move(tx, from, to, amount));
  }

  private static void move(Transaction tx, long from, long to, long amount) {
    tx.put(from, bytes(value(tx, from) - amount));
    tx.put(to, bytes(value(tx, to) + amount));
  }

  private static long sum(View view) {
    return value(view, Z) + value(view, Y) + value(view, X) + value(view, NEAR_X);
  }

  private static Thread awaitQueued(Runnable call) {
    Thread thread = Thread.ofPlatform().start(call);
    ScriptedCluster.awaitTrue(() -> thread.getState() == Thread.State.WAITING);
    return thread;
  }

  private static <T> T onAnotherThread(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work).orTimeout(30, TimeUnit.SECONDS).join();
  }
}
