package dev.keelson.audit.check;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.BaselineDropped;
import dev.keelson.audit.record.Event.BaselinesListed;
import dev.keelson.audit.record.Event.Compared;
import dev.keelson.audit.record.Event.Count;
import dev.keelson.audit.record.Event.CutOff;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.FileListed;
import dev.keelson.audit.record.Event.Finished;
import dev.keelson.audit.record.Event.Followed;
import dev.keelson.audit.record.Event.Held;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.LockAfterLease;
import dev.keelson.audit.record.Event.LockLapsed;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Event.Newest;
import dev.keelson.audit.record.Event.Oldest;
import dev.keelson.audit.record.Event.Resolved;
import dev.keelson.audit.record.Event.TimeAsked;
import dev.keelson.audit.record.Event.TooOld;
import dev.keelson.audit.record.Event.Versions;
import dev.keelson.audit.record.Event.WatchEnded;
import dev.keelson.audit.record.Event.Watched;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests the checker: each error is planted in a real record, and the rule that is there for it must
 * catch it.
 */
public final class Plants {
  /** Of the places where an error fits, so many are tried. In some it happens to be no error. */
  private static final int TRIES = 3;

  /** Its change gives what takes an event's place, or null where the error does not fit. */
  private record Plant(String name, Rule rule, Function<Event, @Nullable List<Event>> change) {}

  private final List<Plant> plants = new ArrayList<>();
  private final Recording recording;
  private final Replay replay;

  private Plants(List<Event> events) {
    recording = new Recording(events);
    replay = new Replay(recording, new Verdict());
    addCommits();
    addReads();
    addTables();
    addSessions();
    addHistory();
    addHoldsAndWatches();
  }

  public static boolean areAllCaught(List<Event> events, PrintStream out) {
    Verdict unchanged = Checker.check(events);
    List<String> results =
        new Plants(events)
            .plants.parallelStream()
                .map(
                    plant ->
                        resultOf(plant, events, unchanged)
                            + ": "
                            + plant.name
                            + " ("
                            + plant.rule
                            + ")")
                .toList();
    results.forEach(out::println);
    return results.stream().noneMatch(result -> result.startsWith("MISSED"));
  }

  private static String resultOf(Plant plant, List<Event> events, Verdict unchanged) {
    int[] places =
        IntStream.range(0, events.size())
            .filter(i -> plant.change.apply(events.get(i)) != null)
            .toArray();
    for (int i = 1; i <= TRIES && places.length > 0; i++) {
      int place = places[i * places.length / (TRIES + 1)];
      List<Event> doctored = new ArrayList<>(events);
      doctored.addAll(place, Objects.requireNonNull(plant.change.apply(doctored.remove(place))));
      if (Checker.check(doctored).breachesOf(plant.rule) > unchanged.breachesOf(plant.rule)) {
        return i == 1 ? "Caught" : "Caught at place " + i;
      }
    }
    return places.length == 0 ? "No place" : "MISSED";
  }

  private void addCommits() {
    Predicate<Ended> wrote =
        end -> end.kind() == Kind.UPDATE && end.number() > 100 && end.call().startsWith("many");
    Predicate<Logged> byDesk = commit -> !commit.author().equals("admin");
    add("a lost commit", Rule.ACKNOWLEDGED_IS_LOGGED, Logged.class, byDesk, _ -> List.of());
    add(
        "a wrong number",
        Rule.ACKNOWLEDGED_IS_LOGGED,
        Ended.class,
        wrote,
        end -> List.of(ended(end, Ended.OK, end.number() + 1)));
    add(
        "writes that got no number",
        Rule.ACKNOWLEDGED_IS_LOGGED,
        Ended.class,
        wrote,
        end -> List.of(ended(end, Ended.OK, 0)));
    add(
        "a number out of real-time order",
        Rule.REAL_TIME_ORDER,
        Ended.class,
        wrote,
        end -> List.of(ended(end, Ended.OK, end.number() + 500)));
    add(
        "refused as overloaded, and applied",
        Rule.FAILURE_HAS_NO_EFFECT,
        Ended.class,
        wrote,
        end -> List.of(ended(end, "Overloaded", -1)));
    add(
        "a commit applied twice",
        Rule.COMMITTED_ONCE,
        Logged.class,
        byDesk,
        commit -> List.of(commit, commit));
    add(
        "a commit resolved as aborted",
        Rule.RESOLVE_IS_RIGHT,
        Ended.class,
        wrote,
        end -> List.of(end, new Resolved(end.call(), -1)));
    add(
        "a commit while cut off",
        Rule.NO_COMMIT_WHILE_CUT_OFF,
        Ended.class,
        wrote,
        end -> List.of(end, new CutOff("many-", end.time().widened(1, 1))));
    add(
        "a call past its timeout",
        Rule.TIMEOUT_HOLDS,
        Ended.class,
        wrote,
        end ->
            List.of(
                new Ended(
                    end.call(),
                    end.runs(),
                    end.kind(),
                    end.outcome(),
                    end.number(),
                    end.time(),
                    -3 * Span.SECOND,
                    end.bodies(),
                    "")));
    Predicate<Ended> calmRead =
        end ->
            end.kind() == Kind.READ
                && end.call().startsWith("many")
                && recording.faultsDuring(end.time()).stream().allMatch(Faulted::masked);
    add(
        "an error beside one fault",
        Rule.ONE_FAULT_IS_MASKED,
        Ended.class,
        calmRead,
        end -> List.of(ended(end, "Unavailable", -1)));
    add(
        "a client shut out for its release",
        Rule.DOCUMENTED_ERROR,
        Ended.class,
        calmRead,
        end -> List.of(ended(end, "AccessDenied", -1)));
    add(
        "a read that ran three times",
        Rule.FEW_ATTEMPTS,
        Ended.class,
        calmRead,
        end ->
            List.of(
                new Ended(
                    end.call(),
                    3,
                    end.kind(),
                    end.outcome(),
                    -1,
                    end.time(),
                    end.allowedNanos(),
                    end.bodies(),
                    "")));
    add(
        "no commit after a fault",
        Rule.RECOVERS,
        Finished.class,
        _ -> true,
        end -> List.of(end, new Faulted("kill", true, Span.at(Model.FOREVER))));
    add(
        "a path that was not reached",
        Rule.RUN_REACHES,
        Count.class,
        count -> count.name().equals("commits_deferred"),
        _ -> List.of());
  }

  private void addReads() {
    addStale("a stale read", Rule.READ_IS_CURRENT, Kind.READ, "", "b");
    addStale("a stale read behind a site node", Rule.READ_IS_CURRENT, Kind.READ, "far", "b");
    addStale("a commit on a stale object", Rule.COMMIT_READ_CURRENT, Kind.UPDATE, "", "b");
    addStale("a snapshot of another commit", Rule.PAST_IS_EXACT, Kind.SNAPSHOT, "", "b");
    addStale("a past of another commit", Rule.PAST_IS_EXACT, Kind.AS_OF, "", "b");
    addStale("a baseline of another commit", Rule.PAST_IS_EXACT, Kind.BASELINE, "", "b");
    addStep(
        "bytes that nobody wrote",
        Rule.VALUE_WAS_COMMITTED,
        Kind.READ,
        step -> step.op() == Step.Op.READ && step.key().startsWith("b"),
        step -> List.of(with(step, "x")));
    addStep(
        "a mixed offline view",
        Rule.VIEW_IS_ONE_STATE,
        Kind.OFFLINE,
        step -> older(step).isPresent(),
        step -> List.of(step, older(step).orElseThrow()));
  }

  private void addTables() {
    addStale("a stale where-used list", Rule.READ_IS_CURRENT, Kind.READ, "", "uses=");
    addStale("a commit on a stale look-up", Rule.COMMIT_READ_CURRENT, Kind.UPDATE, "", "tag=");
    addStale("a stale sum", Rule.READ_IS_CURRENT, Kind.READ, "", Step.SUM);
    addStale("a stale set", Rule.READ_IS_CURRENT, Kind.READ, "", Step.IN_SET);
    addStep(
        "a sum that is off by one",
        Rule.VALUE_WAS_COMMITTED,
        Kind.DISPLAY,
        step -> step.key().equals(Step.SUM),
        step -> List.of(with(step, Long.toString(Long.parseLong(step.value()) + 1))));
    for (String group : List.of("deck=", "cell=", Step.IN_SET)) {
      addStep(
          "a member twice in " + group,
          Rule.VALUE_WAS_COMMITTED,
          Kind.READ,
          step -> step.key().startsWith(group) && !step.value().isEmpty(),
          step -> List.of(with(step, Step.partsOf(step.value()).getFirst() + "," + step.value())));
    }
    addStep(
        "a new index that lacks a member",
        Rule.VALUE_WAS_COMMITTED,
        Kind.READ,
        step -> step.key().startsWith("deck=") && step.value().contains(","),
        step -> List.of(with(step, step.value().substring(step.value().indexOf(',') + 1))));
    Predicate<Step> writesFitting = step -> step.writes() && step.value().contains("tag=");
    addStep(
        "a query that misses an own write",
        Rule.SEES_OWN_WRITES,
        Kind.UPDATE,
        writesFitting,
        step ->
            List.of(
                step,
                new Step(Step.Op.QUERY, Model.groupsOf(step.value()).getFirst(), Step.ABSENT)));
    addStep(
        "two members with one tag",
        Rule.CONSTRAINTS_HOLD,
        Kind.UPDATE,
        writesFitting,
        step -> List.of(step, new Step(Step.Op.WRITE, "o1", step.value())));
    addStep(
        "a reference to nothing",
        Rule.CONSTRAINTS_HOLD,
        Kind.UPDATE,
        writesFitting,
        step -> List.of(with(step, step.value().replaceFirst("uses=o\\d+", "uses=o1"))));
    addStep(
        "an article deleted while in use",
        Rule.CONSTRAINTS_HOLD,
        Kind.UPDATE,
        writesFitting,
        step ->
            List.of(
                step,
                new Step(
                    Step.Op.WRITE,
                    step.value().replaceFirst(".*uses=(o\\d+).*", "$1"),
                    Step.ABSENT)));
    add(
        "a duplicate that was none",
        Rule.REFUSAL_HAS_CAUSE,
        Ended.class,
        end -> end.kind() == Kind.UPDATE && end.outcome().equals("Locked"),
        end -> List.of(ended(end, "DuplicateKey", -1)));
    add(
        "a followed query that lost its members",
        Rule.FOLLOWED_QUERY_IS_EXACT,
        Followed.class,
        query -> !query.values().isEmpty(),
        query -> List.of(new Followed(query.group(), Map.of())));
  }

  private void addSessions() {
    add(
        "a cancellation of no save",
        Rule.FAILURE_HAS_NO_EFFECT,
        Logged.class,
        commit -> commit.message().equals(Replay.CANCEL),
        commit -> List.of(logged(commit, Replay.CANCEL, "crowd", commit.nanos())));
    Predicate<Attempt> saved =
        attempt -> attempt.kind() == Kind.SAVE && !attempt.edits().isEmpty() && stands(attempt);
    Set<String> savedEdits =
        recording.all(Attempt.class).stream()
            .filter(saved)
            .flatMap(save -> save.edits().stream())
            .collect(Collectors.toSet());
    add(
        "an edit saved twice",
        Rule.EDIT_SAVED_ONCE,
        Logged.class,
        commit -> commit.message().contains("\n"),
        commit -> List.of(commit, commit));
    add(
        "a save that left out an edit",
        Rule.EDIT_SAVED_ONCE,
        Logged.class,
        commit -> commit.message().contains("\n"),
        commit ->
            List.of(
                logged(
                    commit,
                    commit.message().substring(commit.message().indexOf('\n') + 1),
                    commit.author(),
                    commit.nanos())));
    add(
        "an addition that the sum lacks",
        Rule.VALUE_WAS_COMMITTED,
        Attempt.class,
        saved,
        save -> List.of(save.with(List.of(new Step(Step.Op.ADD, Step.SUM, "1")))));
    add(
        "a save of a stale edit",
        Rule.COMMIT_READ_CURRENT,
        Attempt.class,
        edit ->
            savedEdits.contains(edit.id())
                && edit.edits().isEmpty()
                && staleForm(edit, "b").isPresent(),
        edit -> List.of(staleForm(edit, "b").orElseThrow()));
    add(
        "an edit lost from its file",
        Rule.FILE_KEEPS_EDITS,
        FileListed.class,
        list -> list.reopened() && !list.labels().isEmpty(),
        list ->
            List.of(
                new FileListed(list.desk(), true, list.labels().subList(1, list.labels().size()))));
    add(
        "a saved edit back in its file",
        Rule.FILE_KEEPS_EDITS,
        Attempt.class,
        saved.and(save -> save.call().startsWith("designer-")),
        save ->
            List.of(
                save,
                new FileListed(
                    "designer",
                    true,
                    save.edits().stream()
                        .map(edit -> edit.substring(0, edit.lastIndexOf('.')))
                        .toList())));
  }

  private void addHistory() {
    Predicate<Logged> dated = commit -> !commit.author().equals("admin") && commit.millis() > 0;
    add(
        "a wrong author",
        Rule.LOG_IS_EXACT,
        Logged.class,
        dated,
        commit -> List.of(logged(commit, commit.message(), "stranger", commit.nanos())));
    add(
        "a commit dated 3 s early",
        Rule.TIME_IS_RIGHT,
        Logged.class,
        dated,
        commit ->
            List.of(
                logged(
                    commit, commit.message(), commit.author(), commit.nanos() - 3 * Span.SECOND)));
    add(
        "an undated commit",
        Rule.TIME_IS_RIGHT,
        Logged.class,
        dated.and(
            commit ->
                recording.faultsDuring(Span.at(commit.nanos())).stream().allMatch(Faulted::masked)),
        commit -> List.of(logged(commit, commit.message(), commit.author(), -1)));
    add(
        "a time's wrong commit",
        Rule.TIME_IS_RIGHT,
        TimeAsked.class,
        asked -> asked.commit() > 0,
        asked -> List.of(new TimeAsked(asked.millis(), asked.nanos(), asked.commit() - 1, "", 0)));
    add(
        "a true time refused",
        Rule.TIME_IS_RIGHT,
        TimeAsked.class,
        asked -> asked.commit() > 0,
        asked -> List.of(new TimeAsked(asked.millis(), asked.nanos(), -1, "IllegalArgument", 0)));
    add(
        "a newest commit that is behind",
        Rule.READ_IS_CURRENT,
        Newest.class,
        _ -> true,
        newest -> List.of(new Newest(newest.number() - 200, newest.asked())));
    add(
        "a horizon that falls",
        Rule.HISTORY_LASTS,
        Oldest.class,
        _ -> true,
        oldest -> List.of(new Oldest(oldest.number() + 100_000, oldest.time())));
    add(
        "too old, past the horizon",
        Rule.HISTORY_LASTS,
        Oldest.class,
        _ -> true,
        oldest -> List.of(oldest, new TooOld(oldest.number() + 1, oldest.number())));
    add(
        "a skipped version",
        Rule.PAST_IS_EXACT,
        Versions.class,
        all -> all.revisions().size() > 2,
        all ->
            List.of(
                new Versions(
                    all.key(),
                    all.asked(),
                    false,
                    all.oldest(),
                    List.of(all.revisions().get(0), all.revisions().get(2)))));
    add(
        "differences left out",
        Rule.PAST_IS_EXACT,
        Compared.class,
        both -> Math.abs(both.from() - both.to()) > 5,
        both -> List.of(new Compared(both.from(), both.to(), List.of())));
    add(
        "differences the wrong way round",
        Rule.PAST_IS_EXACT,
        Compared.class,
        both -> both.from() != both.to(),
        both -> List.of(new Compared(both.to(), both.from(), both.differences())));
    add(
        "a lost snapshot",
        Rule.SNAPSHOT_LASTS,
        Ended.class,
        end -> end.kind() == Kind.SNAPSHOT,
        end -> List.of(ended(end, "SnapshotTooOld", -1)));
    add(
        "an unreadable baseline",
        Rule.BASELINE_LASTS,
        Ended.class,
        end -> end.kind() == Kind.BASELINE,
        end -> List.of(ended(end, "SnapshotTooOld", -1)));
    add(
        "lost baselines",
        Rule.BASELINE_LASTS,
        BaselinesListed.class,
        _ -> true,
        list -> List.of(new BaselinesListed(Map.of(), list.time())));
    add(
        "a dropped baseline that is back",
        Rule.BASELINE_LASTS,
        BaselinesListed.class,
        list -> !list.commits().isEmpty(),
        list ->
            List.of(list, new BaselineDropped(list.commits().keySet().iterator().next(), true, 0)));
    add(
        "a refused undo that was applied",
        Rule.FAILURE_HAS_NO_EFFECT,
        Ended.class,
        end -> end.kind() == Kind.UNDO && end.ok(),
        end -> List.of(ended(end, "UndoRefused", -1)));
    add(
        "an undo refused for nothing",
        Rule.UNDO_IS_EXACT,
        Attempt.class,
        undo ->
            undo.kind() == Kind.UNDO
                && recording.ends.get(undo.call()) instanceof Ended end
                && end.outcome().equals("UndoRefused"),
        undo ->
            List.of(new Attempt(undo.call(), 1, Kind.UNDO, undo.time(), 0, List.of(), List.of())));
  }

  private void addHoldsAndWatches() {
    for (boolean isLock : List.of(true, false)) {
      add(
          "a write past a " + (isLock ? "lock" : "claim"),
          Rule.HOLDER_IS_ALONE,
          Held.class,
          held ->
              held.holder().endsWith(".") == isLock
                  && replay.model.versionsOf(held.key()).size() > 5,
          held ->
              List.of(
                  new Held(
                      held.holder(),
                      held.key(),
                      held.time().widened(60 * Span.SECOND, 60 * Span.SECOND))));
    }
    add(
        "a lock that outlives its lease",
        Rule.SILENT_LOCK_ENDS,
        LockAfterLease.class,
        _ -> true,
        _ -> List.of(new LockAfterLease("tiny")));
    add(
        "a lock lost in contact",
        Rule.LOCK_LASTS,
        Held.class,
        _ -> true,
        held -> List.of(held, new LockLapsed(held.holder(), held.time().to())));
    add(
        "a watch's wrong value",
        Rule.WATCH_IS_EXACT,
        Watched.class,
        _ -> true,
        told -> List.of(new Watched(told.watch(), told.key(), told.version(), "x")));
    add(
        "a watch that repeats",
        Rule.WATCH_IS_EXACT,
        Watched.class,
        _ -> true,
        told -> List.of(told, told));
    add(
        "a deaf watch",
        Rule.WATCH_IS_EXACT,
        WatchEnded.class,
        _ -> true,
        watch -> List.of(new WatchEnded("deaf", watch.opened(), watch.keys())));
  }

  private <T extends Event> void add(
      String name, Rule rule, Class<T> type, Predicate<T> fits, Function<T, List<Event>> change) {
    plants.add(
        new Plant(
            name,
            rule,
            event ->
                type.isInstance(event) && fits.test(type.cast(event))
                    ? change.apply(type.cast(event))
                    : null));
  }

  private void addStep(
      String name, Rule rule, Kind kind, Predicate<Step> fits, Function<Step, List<Step>> change) {
    add(
        name,
        rule,
        Attempt.class,
        attempt ->
            attempt.kind() == kind
                && (kind == Kind.OFFLINE || stands(attempt))
                && attempt.steps().stream().anyMatch(fits),
        attempt ->
            List.of(
                attempt.with(
                    attempt.steps().stream()
                        .flatMap(
                            step -> fits.test(step) ? change.apply(step).stream() : Stream.of(step))
                        .toList())));
  }

  private void addStale(String name, Rule rule, Kind kind, String desk, String keyPrefix) {
    add(
        name,
        rule,
        Attempt.class,
        attempt ->
            attempt.kind() == kind
                && attempt.call().startsWith(desk)
                && stands(attempt)
                && staleForm(attempt, keyPrefix).isPresent(),
        attempt -> List.of(staleForm(attempt, keyPrefix).orElseThrow()));
  }

  /** The attempt with one read, which is one version behind. */
  private Optional<Attempt> staleForm(Attempt attempt, String keyPrefix) {
    long current =
        attempt.at() >= 0 ? attempt.at() : recording.acknowledgedBefore(attempt.time().from());
    return attempt.steps().stream()
        .filter(
            step ->
                !step.writes()
                    && step.op() != Step.Op.VERSION
                    && (keyPrefix.equals(Step.SUM)
                        ? step.key().equals(keyPrefix)
                        : step.key().startsWith(keyPrefix)))
        .flatMap(step -> replaced(step, current).stream())
        .findFirst()
        .map(
            stale ->
                attempt.with(
                    Stream.concat(Stream.of(stale), attempt.steps().stream().filter(Step::writes))
                        .toList()));
  }

  /** The read with the value that its key had before its last change up to a commit. */
  private Optional<Step> replaced(Step read, long commit) {
    return Optional.ofNullable(replay.model.versionsOf(read.key()).floorKey(commit))
        .map(last -> replay.model.valueAt(read.key(), last - 1))
        .filter(value -> !value.isEmpty() && !value.equals(read.value()))
        .map(value -> with(read, value));
  }

  /** The read of a plain object with that object's first value. */
  private Optional<Step> older(Step read) {
    return replay.model.versionsOf(read.key()).values().stream()
        .findFirst()
        .filter(
            first ->
                read.op() == Step.Op.READ
                    && read.key().startsWith("b")
                    && !first.equals(read.value()))
        .map(first -> with(read, first));
  }

  private boolean stands(Attempt attempt) {
    return recording.ends.get(attempt.call()) instanceof Ended end
        && end.ok()
        && end.number() != 0
        && end.runs() == attempt.run();
  }

  private static Step with(Step step, String value) {
    return new Step(step.op(), step.key(), value);
  }

  private static Ended ended(Ended end, String outcome, long number) {
    return new Ended(
        end.call(),
        end.runs(),
        end.kind(),
        outcome,
        number,
        end.time(),
        end.allowedNanos(),
        end.bodies(),
        "");
  }

  private static Logged logged(Logged commit, String message, String author, long nanos) {
    return new Logged(
        commit.number(),
        message,
        author,
        nanos < 0 ? -1 : commit.millis(),
        nanos,
        commit.written(),
        commit.deleted());
  }
}
