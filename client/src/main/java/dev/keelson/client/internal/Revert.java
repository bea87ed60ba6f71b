package dev.keelson.client.internal;

import dev.keelson.client.History.Change;
import dev.keelson.client.Transaction;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.RevertReader.Step;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.InForce;
import dev.keelson.client.internal.undo.LaterLinks;
import dev.keelson.client.internal.undo.Link;
import dev.keelson.client.internal.undo.SumNotes;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.undo.UndoEvidence;
import dev.keelson.client.internal.undo.UndoLog;
import dev.keelson.client.internal.undo.UndoMessages;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastWrites;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Undoes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes back an author's commits of a span in one transaction. The caller works out the values of
 * the ordinary objects, since it knows their fields. For that it is told of each write of those.
 */
public final class Revert {
  /** What becomes of a commit since the start of the span. */
  public enum Fate {
    /** It is the author's, and this revert takes it back. */
    TAKEN,
    /** It is the author's, and cancels out with others. */
    UNDONE,
    /** It is a colleague's, and cancels out with others. */
    CANCELLED,
    STANDS
  }

  /** The author's commit would leave a holder, which is an object or a root, with no target. */
  public record Dangling(long commit, String holder, long target) {}

  private final PastReads reads;
  private final String author;
  private final long start;
  private final BiConsumer<Long, Change> listener;
  private final RevertReader reader;
  private final RevertReferences references;
  private final LaterLinks links;
  private final UndoEvidence evidence;
  private final UndoLog log;

  private final NavigableSet<Long> ofAuthor = new TreeSet<>();
  private final PageMasks writtenByAuthor = new PageMasks();

  /** The commits that wrote any of the author's objects, with all that they wrote. */
  private final Map<Long, long[]> writers = new TreeMap<>();

  private final Set<Long> leaversOfTraces = new HashSet<>();

  /** For each object, the last commit that the listener has been told of. */
  private final Map<Long, Long> told = new HashMap<>();

  /**
   * @param start the span begins after this commit
   * @param listener is told of the writes of a plan's objects: each once, and an object's in order
   */
  Revert(
      PastReads reads,
      Executor threads,
      String author,
      long start,
      long last,
      BiConsumer<Long, Change> listener) {
    this.reads = reads;
    this.author = author;
    this.start = start;
    this.listener = listener;
    reader = new RevertReader(reads, threads);
    references = new RevertReferences(reads);
    links = new LaterLinks(reads);
    evidence = ClientHistory.evidence(reads);
    CommitLogReader records = new CommitLogReader(reads);
    reads.checkHappened(start);
    records.forEachRecord(
        start,
        Math.min(last, reads.newest()),
        (commit, record) -> {
          if (record.author().equals(author)) {
            ofAuthor.add(commit);
            Arrays.stream(ClientHistory.changedBy(record)).forEach(writtenByAuthor::add);
          }
        });
    log = new UndoLog(records, evidence, start, this::note);
  }

  /**
   * The plan as of the present. The first one reads much, so make it before the transaction.
   *
   * @param kept commits that are to stay in force
   */
  public Plan plan(Set<Long> kept) {
    return new Plan(kept, log.catchUp());
  }

  /** The plan for a transaction, which then conflicts with any commit that would change it. */
  public Plan planIn(Transaction transaction, Plan earlier) {
    Tx tx = (Tx) transaction;
    Set<Long> read = new HashSet<>();
    Plan plan = earlier;
    do {
      long[] ids = plan.decisive().filter(read::add).toArray();
      tx.prefetch(ids);
      Arrays.stream(ids).forEach(tx::storedVersion);
      plan = plan(earlier.kept);
    } while (!plan.decisive().allMatch(read::contains));
    return plan;
  }

  private void note(long commit, CommitRecord record) {
    long[] ids = ClientHistory.changedBy(record);
    if (Arrays.stream(ids).anyMatch(writtenByAuthor::contains)) {
      writers.put(commit, ids);
      if (Undo.leavesTraces(UndoLog.claimedKind(record))) {
        leaversOfTraces.add(commit);
      }
    }
    references.note(record);
  }

  /** Which commits go, as of one moment. */
  public final class Plan {
    private final Set<Long> kept;
    private final InForce state;

    /** The state once it has been applied. */
    private final InForce then;

    private final Set<Long> holdersOfLinks;
    private final List<Long> undone;
    private final Map<Long, Step> steps = new TreeMap<>();
    private final List<Step> newestFirst;
    private final NavigableSet<Long> objects = new TreeSet<>();
    private final Set<Long> cancelled;

    private Plan(Set<Long> kept, long present) {
      this.kept = Set.copyOf(kept);
      state = log.about(ofAuthor);
      checkNoneIsPartlyUndone();
      undone = ofAuthor.stream().filter(each -> !state.contains(each)).toList();
      List<Long> commits =
          state.toTakeBack(ofAuthor.stream().filter(each -> !kept.contains(each)).toList());
      newestFirst = reader.read(commits);
      for (Step step : newestFirst) {
        steps.put(step.commit(), step);
        step.undo().ordinaryObjects().forEach(objects::add);
      }
      Arrays.stream(writtenByAuthor.toSet().toArray())
          .filter(evidence::isMixed)
          .forEach(objects::add);

      List<Long> asked = new ArrayList<>(ofAuthor);
      asked.addAll(tellOfWrites());
      Map<Link, Long> firstChanges = new HashMap<>();
      for (Step step : newestFirst) {
        step.undo().linksAsLeft().keySet().forEach(link -> firstChanges.put(link, step.commit()));
      }
      holdersOfLinks = links.read(firstChanges, present);
      asked.addAll(links.changersOf(firstChanges));
      then = log.about(asked, ofAuthor);
      if (!commits.isEmpty()) {
        then.add(present + 1, undoes());
      }
      checkNoneStaysInForce();
      cancelled = then.cancelledAfter(start);
      references.findHolders(newestFirst, present);
    }

    /** The commits that it takes back, in order. */
    public List<Long> commits() {
      return List.copyOf(steps.keySet());
    }

    /** The author's commits that are out of force already. */
    public List<Long> undone() {
      return undone;
    }

    /** The ordinary objects that the caller must put back. */
    public NavigableSet<Long> objects() {
      return objects;
    }

    public Fate fateOf(long commit) {
      if (steps.containsKey(commit)) {
        return Fate.TAKEN;
      } else if (!cancelled.contains(commit)) {
        return Fate.STANDS;
      }
      return ofAuthor.contains(commit) ? Fate.UNDONE : Fate.CANCELLED;
    }

    /** The sums that one of its commits added to. */
    public List<Long> sumsOf(long commit) {
      return steps.get(commit) instanceof Step step ? step.undo().sumsAddedTo() : List.of();
    }

    /** Whether a commit that wrote one of its objects also changed this sum. */
    public boolean changes(Transaction tx, long commit, long sum) {
      Set<Long> ofSum = new HashSet<>(StoredSums.partsIn(tx.get(sum)));
      ofSum.add(sum);
      return Arrays.stream(writers.getOrDefault(commit, new long[0])).anyMatch(ofSum::contains);
    }

    /** Names what it changes besides ordinary objects: roots, sums, indexes and sets. */
    public List<String> structures() {
      return newestFirst.stream().flatMap(step -> step.undo().structures()).distinct().toList();
    }

    /**
     * Nothing may be written after this, and the transaction must not commit if it returns any.
     *
     * @param values for those of its objects that change
     */
    public List<Dangling> applyIn(Transaction transaction, Map<Long, byte @Nullable []> values) {
      Tx tx = (Tx) transaction;
      tx.prefetch(newestFirst.stream().flatMapToLong(step -> step.undo().written()).toArray());
      Set<Long> tidied = new HashSet<>(references.absentOfCreated(tx, newestFirst));
      for (Step step : newestFirst) {
        links.check(step.commit(), step.undo().linksAsLeft(), then, tidied::contains);
        step.cancelled().check(tx, steps.keySet());
      }
      SumNotes notes = new SumNotes(tx);
      newestFirst.forEach(
          step -> evidence.checkNotes(step.commit(), step.undo().sumsThatNoteIt(tx), state));
      newestFirst.forEach(step -> step.undo().putBackStructures(tx, notes, tidied::contains));
      notes.write();
      values.forEach(tx.system()::restore);
      List<Dangling> dangling = references.findDangling(tx, newestFirst, tidied);
      if (dangling.isEmpty()) {
        newestFirst.forEach(step -> step.undo().leaveTrace(tx));
        newestFirst.forEach(step -> step.undo().keepTables(tx));
        describe(tx);
      } else {
        tx.bypassHook(); // A declared reference is named as any other is.
      }
      return dangling;
    }

    private void describe(Tx tx) {
      List<Long> commits = commits();
      if (commits.isEmpty()) {
        tx.setMessage("Revert what was left of commits by " + author);
      } else {
        tx.describeUndo(
            undoes(),
            UndoMessages.ofRevert(commits.getFirst(), commits.getLast(), author),
            kept.isEmpty());
      }
    }

    private Undoes undoes() {
      return Undoes.of(Undoes.Kind.REVERT, commits().stream().mapToLong(each -> each).toArray());
    }

    /** Any undo of its commits, and any later write that matters, changes one of these. */
    private LongStream decisive() {
      return Stream.of(
              objects.stream(),
              holdersOfLinks.stream(),
              newestFirst.stream().flatMap(step -> step.undo().sumsAddedTo().stream()))
          .flatMapToLong(ids -> ids.mapToLong(id -> id));
    }

    /** Returns all the commits that wrote its objects. */
    private Set<Long> tellOfWrites() {
      Set<Long> commits = new HashSet<>();
      PastWrites writes =
          new PastWrites(
              reads,
              (commit, id, before, after) -> {
                if (!leaversOfTraces.contains(commit)
                    || !Arrays.equals(before.value(), after.value())) {
                  listener.accept(commit, new Change(id, before.value(), after.value()));
                }
                told.put(id, commit);
              });
      writers.forEach(
          (commit, ids) -> {
            for (long id : ids) {
              if (objects.contains(id)) {
                commits.add(commit);
                if (commit > told.getOrDefault(id, 0L)) {
                  writes.ask(commit, id);
                }
              }
            }
          });
      writes.finish();
      return commits;
    }

    /** The parts of an undo count only together, since some alone leave what nobody made. */
    private void checkNoneIsPartlyUndone() {
      for (long commit : ofAuthor) {
        long whole = state.wholeOf(commit);
        if (whole != 0 && !ofAuthor.contains(whole)) {
          throw refusal(
              commit,
              "It is a part of the undo of commit %d, and cannot be reverted alone. Choose a span without its parts"
                  .formatted(whole));
        } else if (state.isPartlyUndone(commit)) {
          throw refusal(
              commit,
              "Its undo has several parts, and not all are in force. Choose a span without that commit and those parts");
        }
      }
    }

    /** Of the commits that one of the author's put back, a colleague may have undone only some. */
    private void checkNoneStaysInForce() {
      for (long commit : ofAuthor) {
        if (kept.isEmpty() && then.wholeOf(commit) == 0 && then.keepsAnyInForce(commit)) {
          state.checkMayUndo(commit, List.of());
        }
      }
    }
  }

  private static UndoRefusedException refusal(long commit, String reason) {
    return new UndoRefusedException(commit, reason, List.of());
  }
}
