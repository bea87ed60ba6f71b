package dev.keelson.client.internal.undo;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which commits are in force after a series of undos. A commit is in force until it is taken back,
 * and again once whatever took it back is. See {@link UndoLog} for which undos count.
 */
public final class InForce {
  /**
   * An undo, a part of one or a revert.
   *
   * @param flips the commits that it took out of force (false) or put back in force (true)
   * @param earlierParts for a last part, those that it completed
   */
  private record Reversal(Undoes undoes, Map<Long, Boolean> flips, List<Long> earlierParts) {}

  private final Map<Long, Reversal> reversals = new HashMap<>();
  private final Set<Long> outOfForce = new HashSet<>();

  /** For each commit, the last one that took it out of force or put it back. */
  private final Map<Long, Long> lastFlips = new HashMap<>();

  /** For each commit, the parts of all its undos. */
  private final Map<Long, List<Long>> parts = new HashMap<>();

  public boolean contains(long commit) {
    return !outOfForce.contains(commit);
  }

  /** Whether a commit is in force, and takes nothing back. */
  public boolean isWork(long commit) {
    return contains(commit) && undoesOf(commit).kind() == Kind.NOTHING;
  }

  /** What a commit has taken back. */
  public Undoes undoesOf(long commit) {
    return reversals.get(commit) instanceof Reversal one ? one.undoes : Undoes.NOTHING;
  }

  /** The commit itself if it is in force, and otherwise the one that took it back. */
  long reversalOf(long commit) {
    return contains(commit) ? commit : lastFlips.getOrDefault(commit, commit);
  }

  public boolean wasEverUndone(long commit) {
    return lastFlips.containsKey(commit);
  }

  /**
   * Refuses unless the commit is in force, and so is all that it put back.
   *
   * @param sums those that it added to, for the refusal to name
   */
  public void checkMayUndo(long commit, List<Long> sums) {
    if (obstacleTo(commit, Map.of()) instanceof Long other) {
      throw new UndoRefusedException(
          commit,
          other == commit
              ? "It has been undone already, by commit " + lastFlips.get(commit)
              : "Commit %d has undone already what it did about commit %d"
                  .formatted(lastFlips.get(other), other),
          sums);
    }
  }

  /** The parts in force of an undo of this commit that has not ended, in order. */
  public List<Long> unfinishedParts(long commit) {
    return parts.getOrDefault(commit, List.of()).reversed().stream()
        .filter(this::contains)
        .takeWhile(part -> undoesOf(part).kind() == Kind.PART)
        .sorted()
        .toList();
  }

  /** Whether only some parts of the commit's undo are in force. */
  public boolean isPartlyUndone(long commit) {
    return !unfinishedParts(commit).isEmpty()
        || parts.getOrDefault(commit, List.of()).stream()
            .filter(this::contains)
            .map(reversals::get)
            .anyMatch(part -> !part.earlierParts.stream().allMatch(this::contains));
  }

  /** For a part of an undo, or any undo of that: the commit of that first undo. Otherwise 0. */
  public long wholeOf(long commit) {
    Undoes undoes = undoesOf(commit);
    while (undoes.kind() == Kind.UNDO) {
      undoes = undoesOf(undoes.commits()[0]);
    }
    return isPart(undoes) ? undoes.commits()[0] : 0;
  }

  /**
   * Those of these commits that must be taken back so that none of them has any effect, in order. A
   * commit and its undo cancel out. Parts of undos are left out.
   */
  public List<Long> toTakeBack(Collection<Long> commits) {
    Map<Long, Boolean> flips = new HashMap<>();
    TreeSet<Long> taken = new TreeSet<>();
    for (long commit : new TreeSet<>(commits).reversed()) {
      if (wholeOf(commit) == 0 && obstacleTo(commit, flips) == null) {
        flip(commit, flips);
        taken.add(commit);
      }
    }
    for (long commit : List.copyOf(taken.reversed())) {
      List<Long> undone = Arrays.stream(undoesOf(commit).commits()).boxed().toList();
      if (!undone.isEmpty() && taken.contains(commit) && taken.containsAll(undone)) {
        taken.remove(commit);
        undone.forEach(taken::remove);
      }
    }
    return List.copyOf(taken);
  }

  /** Whether a commit that it put back in force still is. */
  public boolean keepsAnyInForce(long commit) {
    return contains(commit)
        && flipsOf(commit).entrySet().stream()
            .anyMatch(flip -> flip.getValue() && isWork(flip.getKey()));
  }

  /**
   * The commits after a start whose writes cancel each other out. An undo that also reaches before
   * the start is not among them, and nor is what it took back.
   */
  public Set<Long> cancelledAfter(long start) {
    Set<Long> cancelled = new HashSet<>(outOfForce);
    reversals.forEach(
        (commit, one) -> {
          if (contains(commit)) {
            long first = one.undoes.commits()[0];
            if (first > start && !(isPart(one.undoes) && isPartlyUndone(first))) {
              cancelled.add(commit);
            } else {
              Arrays.stream(one.undoes.commits()).forEach(cancelled::remove);
            }
          }
        });
    return cancelled;
  }

  /** Whether the commits could be taken back together. */
  boolean allows(Undoes undoes) {
    return flipsOf(undoes) != null;
  }

  /** Goes on to the state after a commit that it {@link #allows}. */
  public void add(long commit, Undoes undoes) {
    Map<Long, Boolean> flips = flipsOf(undoes);
    if (flips == null) {
      throw new IllegalArgumentException("Commit " + commit + " takes back what is not in force");
    }
    long first = undoes.commits()[0];
    if (undoes.kind() == Kind.PART) {
      flips.clear();
    }
    List<Long> earlier = undoes.kind() == Kind.LAST_PART ? unfinishedParts(first) : List.of();
    reversals.put(commit, new Reversal(undoes, flips, earlier));
    if (isPart(undoes)) {
      parts.computeIfAbsent(first, unused -> new ArrayList<>()).add(commit);
    }
    flips.forEach(
        (other, isIn) -> {
          lastFlips.put(other, commit);
          if (isIn) {
            outOfForce.remove(other);
          } else {
            outOfForce.add(other);
          }
        });
  }

  private @Nullable Map<Long, Boolean> flipsOf(Undoes undoes) {
    Map<Long, Boolean> flips = new HashMap<>();
    for (int i = undoes.commits().length - 1; i >= 0; i--) {
      if (obstacleTo(undoes.commits()[i], flips) != null) {
        return null;
      }
      flip(undoes.commits()[i], flips);
    }
    flips.entrySet().removeIf(flip -> flip.getValue() == contains(flip.getKey()));
    return flips;
  }

  private Map<Long, Boolean> flipsOf(long commit) {
    return reversals.get(commit) instanceof Reversal one ? one.flips : Map.of();
  }

  /** A commit that is not as this one left it, once those flips are made. */
  private @Nullable Long obstacleTo(long commit, Map<Long, Boolean> made) {
    if (!made.getOrDefault(commit, contains(commit))) {
      return commit;
    }
    return flipsOf(commit).entrySet().stream()
        .filter(
            flip ->
                !flip.getValue().equals(made.getOrDefault(flip.getKey(), contains(flip.getKey()))))
        .map(Map.Entry::getKey)
        .min(Long::compare)
        .orElse(null);
  }

  private void flip(long commit, Map<Long, Boolean> made) {
    made.put(commit, false);
    flipsOf(commit).forEach((other, isIn) -> made.put(other, !isIn));
  }

  private static boolean isPart(Undoes undoes) {
    return undoes.kind() == Kind.PART || undoes.kind() == Kind.LAST_PART;
  }
}
