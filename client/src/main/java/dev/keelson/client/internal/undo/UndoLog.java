package dev.keelson.client.internal.undo;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds out from the log which commits are {@link InForce}. A commit's record says what it takes
 * back. That counts only if those commits were in force, and the {@link UndoEvidence} bears it out.
 * Otherwise it is a commit like any other, so no writer can pass off a commit as undone.
 */
public final class UndoLog {
  /** Stands for all the commits that have left the history. */
  private static final long DROPPED = 0;

  /**
   * What a commit says of itself.
   *
   * @param isSpan whether it took back only those of the commits that were in force
   */
  private record Statement(Undoes undoes, boolean isSpan) {}

  private final CommitLogReader log;
  private final UndoEvidence evidence;
  private final BiConsumer<Long, CommitRecord> listener;
  private final Map<Long, Statement> statements = new HashMap<>();

  /** For each commit, those that name it. */
  private final Map<Long, List<Long>> namedBy = new HashMap<>();

  // The commits after the one and up to the other have been read.
  private long start;
  private long end;

  /** Where the history begins, once a read has gone past that. */
  private long horizon;

  /**
   * @param listener is told of each commit after the start, once and in order
   */
  public UndoLog(
      CommitLogReader log,
      UndoEvidence evidence,
      long start,
      BiConsumer<Long, CommitRecord> listener) {
    this.log = log;
    this.evidence = evidence;
    this.listener = listener;
    this.start = start;
    end = start;
  }

  /** What a commit says that it is. */
  public static Kind claimedKind(CommitRecord record) {
    return undoesIn(record).kind();
  }

  /** Reads on to the present, and returns that. */
  public long catchUp() {
    log.forEachRecord(
        end,
        log.reads().newest(),
        (commit, record) -> {
          note(commit, record);
          listener.accept(commit, record);
          end = commit;
        });
    return end;
  }

  /** Goes on where the history begins, and tells whether that is further. */
  public boolean skipDropped() {
    long read = end;
    horizon = log.oldest();
    end = Math.max(end, horizon);
    return end > read;
  }

  /** The state after the commits read so far. It knows of these, and of all that bear on them. */
  public InForce about(Collection<Long> commits) {
    return about(commits, commits);
  }

  /**
   * The same, if only some of them may be taken back.
   *
   * @param toTakeBack those of the commits of which it must also know whether they may be undone
   */
  public InForce about(Collection<Long> commits, Collection<Long> toTakeBack) {
    InForce state = new InForce();
    List<Long> unproven = new ArrayList<>();
    Set<Long> related = relatedTo(commits);
    prepareEvidence(related);
    for (long commit : related) {
      if (statements.get(commit) instanceof Statement statement) {
        try {
          if (statement.undoes.commits()[0] <= horizon) {
            throw new SnapshotTooOldException("It takes back a commit that has left the history");
          }
          readingsOf(statement, state).stream()
              .filter(undoes -> state.allows(undoes) && evidence.confirms(commit, undoes, state))
              .findFirst()
              .ifPresent(undoes -> state.add(commit, undoes));
        } catch (SnapshotTooOldException e) {
          horizon = log.oldest();
          if (statement.undoes.commits()[0] > horizon) {
            throw e;
          }
          checkBearsOnNone(
              commit, Arrays.stream(statement.undoes.commits()).boxed().toList(), commits);
          unproven.add(commit);
        }
      }
    }
    for (int i = 1; i < unproven.size(); i++) {
      // While it is in force, it may have taken back what an earlier one put back.
      if (state.contains(unproven.get(i))) {
        checkBearsOnNone(unproven.get(i), unproven.subList(0, i), toTakeBack);
      }
    }
    return state;
  }

  private void prepareEvidence(Set<Long> commits) {
    NavigableMap<Long, Long> undone = new TreeMap<>();
    for (long commit : commits) {
      if (statements.get(commit) instanceof Statement statement
          && statement.undoes.kind() == Kind.UNDO
          && statement.undoes.commits()[0] > horizon) {
        undone.put(commit, statement.undoes.commits()[0]);
      }
    }
    try {
      evidence.prepare(undone);
    } catch (SnapshotTooOldException e) {
      // Asking about each in turn shows which one that is, and whether it matters.
    }
  }

  /**
   * A commit that names one which has left the history cannot be checked. It counts as an ordinary
   * one, unless it may have taken back one of those asked about.
   */
  private void checkBearsOnNone(long commit, List<Long> others, Collection<Long> asked) {
    Set<Long> suspects = new HashSet<>(others);
    suspects.retainAll(new HashSet<>(asked));
    suspects.removeIf(each -> each <= horizon);
    if (!suspects.isEmpty() && evidence.overlaps(commit, suspects)) {
      throw new SnapshotTooOldException(
          ("Commit %d may have undone some of the commits from %d to %d, together with one that the"
                  + " history no longer reaches back to")
              .formatted(commit, new TreeSet<>(suspects).first(), new TreeSet<>(suspects).last()));
    }
  }

  /** A span does not say whether its revert counted the undos of commits before it. */
  private static List<Undoes> readingsOf(Statement statement, InForce state) {
    if (!statement.isSpan) {
      return List.of(statement.undoes);
    }
    List<Long> all = state.toTakeBack(Arrays.stream(statement.undoes.commits()).boxed().toList());
    List<Long> plain =
        all.stream().filter(each -> state.undoesOf(each).kind() == Kind.NOTHING).toList();
    return List.of(all, plain).stream()
        .filter(commits -> !commits.isEmpty())
        .distinct()
        .map(commits -> Undoes.of(Kind.REVERT, commits.stream().mapToLong(n -> n).toArray()))
        .toList();
  }

  /** In order. */
  private Set<Long> relatedTo(Collection<Long> commits) {
    while (true) {
      TreeSet<Long> related = new TreeSet<>(commits);
      Deque<Long> due = new ArrayDeque<>(related);
      while (due.poll() instanceof Long commit) {
        List<Long> next = new ArrayList<>(namedBy.getOrDefault(commit, List.of()));
        if (statements.get(commit) instanceof Statement statement) {
          Arrays.stream(statement.undoes.commits()).forEach(next::add);
        }
        if (commit == DROPPED) {
          namedBy.keySet().stream().filter(each -> each <= horizon).forEach(next::add);
        } else if (commit <= horizon) {
          next.add(DROPPED);
        }
        next.stream().filter(related::add).forEach(due::add);
      }
      if (!(related.higher(horizon) instanceof Long oldest) || oldest > start) {
        return related;
      }
      readBackTo(oldest - 1);
    }
  }

  private void readBackTo(long earlier) {
    try {
      log.forEachRecord(earlier, start, this::note);
      start = earlier;
    } catch (SnapshotTooOldException e) {
      horizon = log.oldest();
      if (earlier >= horizon) {
        throw e;
      }
    }
  }

  /** Whether a commit that has been read says that it is an undo, a part or a revert. */
  boolean claimsToTakeBack(long commit) {
    return statements.containsKey(commit);
  }

  /** The commits that one says it takes back, unless it is a part. */
  LongStream wholeCommitsNamedBy(long commit, CommitRecord record) {
    Undoes undoes = statementOf(commit, record).undoes;
    return isWellFormed(commit, undoes)
            && (undoes.kind() == Kind.UNDO || undoes.kind() == Kind.REVERT)
        ? Arrays.stream(undoes.commits())
        : LongStream.empty();
  }

  private Statement statementOf(long commit, CommitRecord record) {
    return record.undoes() == null
            && UndoMessages.revertIn(record.message()) instanceof UndoMessages.Span span
            && span.first() > 0
            && span.last() < commit
        ? new Statement(Undoes.of(Kind.REVERT, commitsIn(span)), true)
        : new Statement(undoesIn(record), false);
  }

  private void note(long commit, CommitRecord record) {
    Statement statement = statementOf(commit, record);
    if (isWellFormed(commit, statement.undoes) && statements.put(commit, statement) == null) {
      for (long other : statement.undoes.commits()) {
        namedBy.computeIfAbsent(other, unused -> new ArrayList<>()).add(commit);
      }
    }
  }

  /** The span's first commit stands for all of those that have left the history. */
  private long[] commitsIn(UndoMessages.Span span) {
    TreeSet<Long> commits = new TreeSet<>();
    BiConsumer<Long, CommitRecord> add =
        (commit, record) -> {
          if (record.author().equals(span.author())) {
            commits.add(commit);
          }
        };
    try {
      log.forEachRecord(span.first() - 1, span.last(), add);
    } catch (SnapshotTooOldException e) {
      horizon = log.oldest();
      commits.add(span.first());
      log.forEachRecord(Math.max(horizon, span.first()), span.last(), add);
    }
    return commits.stream().mapToLong(each -> each).toArray();
  }

  private static Undoes undoesIn(CommitRecord record) {
    return record.undoes() instanceof Undoes undoes
        ? undoes
        : UndoMessages.undoIn(record.message());
  }

  private static boolean isWellFormed(long commit, Undoes undoes) {
    long[] named = undoes.commits();
    return undoes.kind() != Kind.NOTHING
        && undoes.kind() != Kind.LOAD_STEP
        && (undoes.kind() == Kind.REVERT ? named.length > 0 : named.length == 1)
        && named[0] > 0
        && named[named.length - 1] < commit
        && IntStream.range(1, named.length).allMatch(i -> named[i - 1] < named[i]);
  }
}
