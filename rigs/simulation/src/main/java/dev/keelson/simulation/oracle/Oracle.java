package dev.keelson.simulation.oracle;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.simulation.oracle.Fates.Fate;
import dev.keelson.simulation.oracle.Operation.Ending;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Records what clients do, and holds it against the promises. */
public final class Oracle implements Tap {
  /**
   * A lock or claim that was granted by one tick, and was found to be standing by a call at
   * another.
   */
  private record Holding(Workstation holder, long[] ids, long from, long to) {}

  private static final int RECORD_BYTES = 100;
  private static final int VERSION_BYTES = 40;

  private final World world;
  private final History history = new History();
  private final Fates fates = new Fates();
  private final Differences differences = new Differences();
  private final List<Run> runs = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();
  private final List<Holding> holdings = new ArrayList<>();
  private final List<Watching> watches = new ArrayList<>();
  private final List<Fate> commits = new ArrayList<>();
  private final Set<Long> indexNodes = new HashSet<>();

  /** From each tick on, the commit number that real time forbids a transaction to precede. */
  private final NavigableMap<Long, Long> floors = new TreeMap<>();

  /** The same for each client's recent views, by what that client has done itself. */
  private final Map<Workstation, NavigableMap<Long, Long>> ownFloors = new HashMap<>();

  /** By time, the tick at which the last operation ended. */
  private final NavigableMap<Long, Long> endings = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /** The tick at which each client first had a fresh answer after a rewind. */
  private final Map<Workstation, Long> sawRewindAt = new HashMap<>();

  private long ticks;
  private long rewoundAt;

  public Oracle(World world) {
    this.world = world;
    floors.put(0L, 0L);
  }

  /** Puts events in order, even those of one instant. */
  public long tick() {
    return ++ticks;
  }

  public Operation begin(Operation.Kind kind, Workstation workstation) {
    operations.add(new Operation(this, kind, workstation, world.nowMicros()));
    return operations.getLast();
  }

  /** Begins a call for a view of at most this age, by the workstation's clock. */
  public Operation beginRecent(Duration maxAge, Workstation workstation) {
    Operation operation = begin(Operation.Kind.RECENT, workstation);
    long ageMicros = workstation.program().trueMicros(maxAge.toNanos() / 1000);
    operation.agedAt = endings.floorEntry(world.nowMicros() - ageMicros).getValue();
    return operation;
  }

  long tickAtEnd() {
    endings.put(world.nowMicros(), tick());
    return ticks;
  }

  /** A run of an edit's body. It is checked only as part of a save. */
  public Run newEdit(Workstation workstation) {
    return new Operation(this, Operation.Kind.OFFLINE, workstation, world.nowMicros())
        .newRun()
        .asEdit();
  }

  public void held(Workstation holder, long[] ids, long fromTick, long toTick) {
    holdings.add(new Holding(holder, ids, fromTick, toTick));
  }

  public Watching watch(long[] ids) {
    watches.add(new Watching(this, ids));
    return watches.getLast();
  }

  @Override
  public void onRequest(Connection connection, Request request) {
    if (request instanceof Request.Commit commit) {
      fates.sent(
          commit, senderOf(commit, connection.workstation()).committer, tick(), world.nowMicros());
    }
  }

  /** Recognises a run by its message, or else by a value. */
  private Run senderOf(Request.Commit commit, Workstation workstation) {
    String message = commit.message().substring(commit.message().lastIndexOf('\n') + 1);
    if (message.startsWith(Run.SIGNATURE)) {
      return runs.get(Integer.parseInt(message.substring(Run.SIGNATURE.length())));
    } else if (message.startsWith(Run.UNDO)) {
      return lastRun(workstation, run -> run.message.equals(message));
    }
    Write tagged =
        commit.writes().stream()
            .filter(w -> w.kind() != Write.Kind.DELETE && Ids.page(w.id()) != Ids.ROOT_PAGE)
            .findFirst()
            .orElseThrow();
    return baseOf(tagged, commit).isPresent()
        ? lastRun(workstation, run -> wrote(run, tagged))
        : runs.get(Run.writerOf(tagged.value()));
  }

  private Run lastRun(Workstation workstation, Predicate<Run> test) {
    return runs.reversed().stream()
        .filter(run -> run.operation.workstation.equals(workstation) && test.test(run))
        .findFirst()
        .orElseThrow();
  }

  /** A delta changes nothing in the value that it was made for. */
  private static boolean wrote(Run run, Write delta) {
    return run.writes.get(delta.id()) instanceof byte[] value
        && value.length == Delta.lengthOf(delta.value())
        && Arrays.equals(value, Delta.apply(value, delta.value()));
  }

  /** The version that a write is a delta from, if it is one. */
  private static Optional<Request.Held> baseOf(Write write, Request.Commit commit) {
    return commit.bases().stream().filter(base -> base.id() == write.id()).findFirst();
  }

  @Override
  public void onAnswer(Connection connection, Request request, Answer answer) {
    fates.answered(request, answer.reply(), world.nowMicros());
    differences.onAnswer(answer);
    if (answer.reply() instanceof Reply.Moved
        && request instanceof Request.Reserve reserve
        && reserve.slowMillis() > 0) {
      count("slow reservations");
    }
  }

  /** The commit requests that must be resolved before {@link #check}. */
  public List<TxId> undecided() {
    return fates.undecided().stream().map(fate -> fate.id).toList();
  }

  /** The commit requests that were known to have committed at the last check. */
  public List<TxId> committed() {
    return commits.stream().map(fate -> fate.id).toList();
  }

  /** What the commit with this number said of itself, as of the last check. */
  public String messageOf(long number) {
    return commits.get((int) number - 1).run.wholeMessage();
  }

  /** The labels of the edits that the commit with this number saved, as of the last check. */
  public List<String> editsOf(long number) {
    return commits.get((int) number - 1).run.editLabels;
  }

  /** The objects that the commit with this number wrote or deleted, as of the last check. */
  public Set<Long> objectsOf(long number) {
    return commits.get((int) number - 1).run.writes.keySet().stream()
        .filter(id -> id > 0)
        .collect(Collectors.toSet());
  }

  /** Whether this time lies between a commit's request and its answer, give or take so much. */
  public boolean mayHaveCommittedBetween(long number, long fromMicros, long toMicros) {
    Fate fate = commits.get((int) number - 1);
    return toMicros >= fate.sentMicros && fromMicros <= fate.answeredMicros;
  }

  public boolean wasSentBy(long number, long micros) {
    return commits.get((int) number - 1).sentMicros <= micros;
  }

  public boolean wasAnsweredBy(long number, long micros) {
    return commits.get((int) number - 1).answeredMicros <= micros;
  }

  /** Whether some commit was both sent and answered between these times. */
  public boolean hasCommitBetween(long fromMicros, long toMicros) {
    return commits.stream()
        .anyMatch(fate -> fate.sentMicros > fromMicros && fate.answeredMicros < toMicros);
  }

  /** At least what the records and versions of the commits after this one take in the history. */
  public long historyBytesAfter(long number) {
    long bytes = 0;
    for (Fate fate : commits.subList((int) number, commits.size())) {
      bytes += RECORD_BYTES;
      for (long id : fate.run.writes.keySet()) {
        bytes += VERSION_BYTES + lengthAt(id, fate.number) + lengthAt(id, fate.number - 1);
      }
    }
    return bytes;
  }

  private int lengthAt(long id, long number) {
    return history.at(id, number).value() instanceof byte[] value ? value.length : 0;
  }

  /** The most changes that any one object has had within a second, as of the last check. */
  public int mostChangesInASecond() {
    Map<Long, ArrayDeque<Long>> recent = new HashMap<>();
    int most = 0;
    for (Fate fate : commits) {
      for (long id : fate.run.writes.keySet()) {
        ArrayDeque<Long> times = recent.computeIfAbsent(id, _ -> new ArrayDeque<>());
        times.add(fate.answeredMicros);
        times.removeIf(micros -> micros <= fate.answeredMicros - World.SECONDS);
        most = Math.max(most, times.size());
      }
    }
    return most;
  }

  public boolean wasRewound() {
    return rewoundAt != 0;
  }

  /** The history as of the last check. */
  public History history() {
    return history;
  }

  /** Checks everything so far. No commit may be under way. */
  public void check() {
    replayCommits();
    world.trace().count("differences checked", differences.check(history));
    Map<Operation, List<Fate>> committed =
        commits.stream().collect(Collectors.groupingBy(fate -> fate.run.operation));
    operations.sort(Comparator.comparingLong(operation -> operation.endedAt));
    for (Operation operation : operations) {
      List<Fate> own = committed.getOrDefault(operation, List.of());
      if (operation.ending == Ending.RETURNED) {
        completeUndo(operation.runs.getLast());
        operation.runs.getLast().checkSense();
        if (own.isEmpty()) {
          operation.runs.getLast().expectNoChange();
        }
      }
      checkOutcome(operation, own);
      if (rewoundAt == 0) {
        operation.runs.stream().filter(run -> !run.saves).forEach(this::checkSnapshot);
      }
      checkRealTime(operation, own);
    }
    operations.removeIf(operation -> operation.ending != Ending.NONE);
    if (rewoundAt == 0) {
      holdings.forEach(this::checkLock);
      watches.forEach(watch -> watch.check(history));
    }
  }

  /**
   * Every disk has gone back to this commit, just after a check. From now on a run that is thrown
   * away may see the lost history, but no call may return having seen it.
   */
  public void rewind(long number) {
    history.truncate(number);
    commits.subList((int) number, commits.size()).clear();
    fates.onHistoryLost();
    differences.onHistoryLost();
    ownFloors.clear();
    sawRewindAt.clear();
    floors.clear();
    floors.put(0L, 0L);
    floors.put(tick(), number);
    operations.removeIf(operation -> operation.workstation.program().isGone());
    rewoundAt = tick();
  }

  Run newRun(Operation operation) {
    runs.add(new Run(operation, runs.size()));
    return runs.getLast();
  }

  void count(String what) {
    world.trace().count(what.toLowerCase(Locale.ROOT), 1);
  }

  /** When the request with this commit number was sent. */
  long sentAt(long number) {
    return number == 0 ? 0 : commits.get((int) number - 1).sentAt;
  }

  boolean isIndexNode(long id) {
    return indexNodes.contains(id);
  }

  private void replayCommits() {
    int known = commits.size();
    for (Fate fate : fates.committed()) {
      if (fate.number <= known && commits.get((int) fate.number - 1).equals(fate)) {
        continue;
      }
      if (fate.number != history.last() + 1) {
        throw new Violation(
            fate.number <= history.last() ? "durability" : "outcome",
            "%s has the number %d, but the one before it has %d"
                .formatted(fate.id, fate.number, history.last()));
      }
      completeUndo(fate.run);
      if (fate.run.writesThroughLibrary) {
        learnWrites(fate);
      }
      checkSerial(fate.run);
      history.append(fate.run.writes);
      commits.add(fate);
    }
  }

  /** Whether a commit in this span has changed the object or key, is no undo, and is in force. */
  boolean hasWorkOn(long id, long after, long through) {
    return LongStream.rangeClosed(after + 1, through)
        .filter(
            each -> !Arrays.equals(history.at(id, each - 1).value(), history.at(id, each).value()))
        .anyMatch(each -> undoneBy(each) == 0 && isInForce(each, through));
  }

  private boolean isInForce(long commit, long at) {
    return LongStream.rangeClosed(commit + 1, at)
        .noneMatch(later -> undoneBy(later) == commit && isInForce(later, at));
  }

  private long undoneBy(long commit) {
    return commits.get((int) commit - 1).run.undoes;
  }

  private void completeUndo(Run run) {
    if (run.undoes > history.last()) {
      throw new Violation("outcome", run + " undoes " + run.undoes + ", which had not happened");
    } else if (run.undoes != 0) {
      run.reverse(commits.get((int) run.undoes - 1).run, history);
    }
  }

  /** Takes an index's nodes from the request. Its keys are what shows whether they are right. */
  private void learnWrites(Fate fate) {
    for (Write write : fate.request.writes()) {
      if (Ids.page(write.id()) != Ids.ROOT_PAGE) {
        byte[] value =
            baseOf(write, fate.request)
                .map(base -> history.at(base.id(), base.number()))
                .map(base -> Delta.apply(Objects.requireNonNull(base.value()), write.value()))
                .orElse(write.value());
        indexNodes.add(write.id());
        fate.run.writes.put(write.id(), write.kind() == Write.Kind.DELETE ? null : value);
      }
    }
  }

  /** The run could have taken place alone, on the history so far. */
  private void checkSerial(Run run) {
    run.checkSense();
    long before = history.last();
    if (!run.snapshots(history).get((int) before)) {
      throw new Violation(
          "serializability", "commit " + (before + 1) + " is stale: " + run.explain(history));
    }
    for (long id : run.created) {
      if (history.at(id, before).number() != 0) {
        throw new Violation("serializability", run + " creates " + id + " again");
      }
    }
    for (long id : run.overwritten()) {
      if (history.at(id, before).value() == null) {
        throw new Violation("serializability", run + " overwrites the absent " + id);
      }
    }
  }

  private void checkOutcome(Operation operation, List<Fate> own) {
    boolean lastRunCommitted =
        own.size() == 1 && own.getFirst().run.equals(operation.runs.getLast());
    boolean right =
        switch (operation.ending) {
          case NONE, IN_DOUBT -> own.isEmpty() || lastRunCommitted;
          case FAILED, THREW -> own.isEmpty();
          case RETURNED ->
              operation.runs.getLast().writes.isEmpty()
                  ? own.isEmpty() && operation.toldNumber == 0
                  : lastRunCommitted
                      && (operation.toldNumber == 0
                          || operation.toldNumber == own.getFirst().number);
        };
    if (!right) {
      List<String> numbers = own.stream().map(fate -> fate.run + " as " + fate.number).toList();
      throw new Violation(
          "outcome", operation + " was told " + operation.toldNumber + " and committed " + numbers);
    }
  }

  private void checkSnapshot(Run run) {
    BitSet snapshots = run.snapshots(history);
    if (snapshots.isEmpty()) {
      throw new Violation("snapshot", "no one store snapshot fits " + run.explain(history));
    }
    if (run.claimedNumber() >= 0 && !snapshots.get((int) run.claimedNumber())) {
      throw new Violation(
          "snapshot", "commit " + run.claimedNumber() + " does not fit " + run.explain(history));
    }
  }

  /** Gives the operation the earliest place that real time allows. Called in order of ending. */
  private void checkRealTime(Operation operation, List<Fate> own) {
    boolean answered =
        operation.ending == Ending.RETURNED
            || (operation.ending == Ending.THREW && operation.beganAt > rewoundAt);
    if (!answered || operation.kind == Operation.Kind.OFFLINE) {
      return;
    }
    if (operation.kind == Operation.Kind.RECENT) {
      checkAge(operation);
      return;
    }
    Run run = operation.runs.getLast();
    boolean validated =
        operation.kind == Operation.Kind.UPDATE && operation.ending == Ending.RETURNED;
    long floor = floorAt(validated ? run.activeAt : operation.beganAt);
    long place =
        own.isEmpty() ? run.snapshots(history).nextSetBit((int) floor) : own.getFirst().number;
    if (place < floor + own.size()) {
      throw new Violation(
          rewoundAt != 0 ? "wrong cache" : "freshness",
          "commit " + floor + " was known before " + run.explain(history));
    }
    floors.put(operation.endedAt, Math.max(place, floorAt(operation.endedAt)));
    if (!own.isEmpty() && !operation.wasInDoubt) {
      raiseOwnFloor(operation, place);
    }
    if (rewoundAt != 0 && operation.beganAt > rewoundAt) {
      sawRewindAt.putIfAbsent(operation.workstation, operation.endedAt);
    }
  }

  /** After a rewind, a client knows that the history was lost once it has had a fresh answer. */
  private void checkAge(Operation operation) {
    if (rewoundAt != 0
        && operation.beganAt < sawRewindAt.getOrDefault(operation.workstation, Long.MAX_VALUE)) {
      return;
    }
    Run run = operation.runs.getLast();
    BitSet snapshots = run.snapshots(history);
    long aged = floorAt(operation.agedAt);
    long own = ownFloorAt(operation.workstation, operation.beganAt);
    long place = snapshots.nextSetBit((int) Math.max(aged, own));
    if (place < 0) {
      throw new Violation(
          "age",
          "commit %d was old enough, and its client had seen %d, before %s"
              .formatted(aged, own, run.explain(history)));
    }
    if (snapshots.nextSetBit((int) floorAt(operation.beganAt)) < 0) {
      count("recent views that were stale");
    }
    if (rewoundAt != 0) {
      count("recent views after a rewind");
    }
    raiseOwnFloor(operation, place);
  }

  private void raiseOwnFloor(Operation ended, long place) {
    long floor = Math.max(place, ownFloorAt(ended.workstation, ended.endedAt));
    ownFloors.computeIfAbsent(ended.workstation, _ -> new TreeMap<>()).put(ended.endedAt, floor);
  }

  private long ownFloorAt(Workstation workstation, long tick) {
    var entry = ownFloors.getOrDefault(workstation, new TreeMap<>()).floorEntry(tick);
    return entry == null ? 0 : entry.getValue();
  }

  private void checkLock(Holding holding) {
    for (Fate fate : commits.subList(0, (int) floorAt(holding.to))) {
      if (fate.sentAt > holding.from
          && !fate.run.operation.workstation.equals(holding.holder)
          && LongStream.of(holding.ids).anyMatch(fate.run.writes::containsKey)) {
        throw new Violation("lock", fate.run + " wrote what " + holding.holder + " had locked");
      }
    }
  }

  private long floorAt(long tick) {
    return Objects.requireNonNull(floors.floorEntry(tick)).getValue();
  }
}
