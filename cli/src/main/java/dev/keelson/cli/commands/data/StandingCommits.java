package dev.keelson.cli.commands.data;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Commit;
import dev.keelson.client.internal.table.UndoCommits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds an author's commits that are still in force. A commit and its undo cancel out, whoever made
 * the undo. The parts of a large undo count only together, since some alone leave a state that
 * nobody made.
 */
final class StandingCommits {
  private final String author;
  private final long last;
  private final SortedSet<Long> standing = new TreeSet<>();

  /** For one of the author's commits, its undo, the undo of that and so on: the author's commit. */
  private final Map<Long, Long> origins = new HashMap<>();

  /** The same for the parts of an undo. */
  private final Map<Long, Long> originsOfParts = new HashMap<>();

  private final SortedSet<Long> partlyUndone = new TreeSet<>();

  /**
   * @param last the end of the span
   */
  StandingCommits(String author, long last) {
    this.author = author;
    this.last = last;
  }

  /** Takes the commits in order, from the start of the span to the present. */
  void add(Commit commit) {
    long undone = UndoCommits.undoneBy(commit.message());
    long inParts = UndoCommits.partlyUndoneBy(commit.message());
    long target = Math.max(undone, inParts);
    Long ofPart = originsOfParts.get(target);
    Long origin = origins.get(target);
    if (ofPart != null) {
      throw partlyUndone(ofPart);
    } else if (origin != null) {
      (inParts == 0 ? origins : originsOfParts).put(commit.number(), origin);
      if (undone == 0) {
        partlyUndone.add(origin);
      } else {
        partlyUndone.remove(origin);
        if (!standing.remove(origin)) {
          standing.add(origin);
        }
      }
    } else if (commit.number() <= last && commit.author().equals(author)) {
      if (inParts != 0) {
        throw new CommandException(
            "Commit %d is a part of the undo of commit %d, and cannot be reverted alone. Choose a span without its parts."
                .formatted(commit.number(), inParts));
      }
      origins.put(commit.number(), commit.number());
      standing.add(commit.number());
    }
  }

  List<Long> commits() {
    if (!partlyUndone.isEmpty()) {
      throw partlyUndone(partlyUndone.getFirst());
    }
    return List.copyOf(standing);
  }

  List<Long> undone() {
    return origins.values().stream()
        .filter(each -> !standing.contains(each))
        .distinct()
        .sorted()
        .toList();
  }

  private static CommandException partlyUndone(long commit) {
    return new CommandException(
        "The undo of commit %d has several parts, and not all are in force. Choose a span without that commit and those parts."
            .formatted(commit));
  }
}
