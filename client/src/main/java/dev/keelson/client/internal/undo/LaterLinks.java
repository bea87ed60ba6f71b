package dev.keelson.client.internal.undo;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Finds the roots and entries that later work has changed, and then set to a commit's own value.
 */
public final class LaterLinks {
  private final PastReads reads;
  private final Set<Long> read = new HashSet<>();

  /** For each link, what each commit made it lead to. */
  private final Map<Link, NavigableMap<Long, Long>> targets = new HashMap<>();

  public LaterLinks(PastReads reads) {
    this.reads = reads;
  }

  /** Reads those of the commits that it has not yet. */
  public void read(Collection<Long> commits) {
    List<Long> unread = commits.stream().filter(commit -> !read.contains(commit)).toList();
    NetEffect.of(reads, new CommitLogReader(reads).recordsOf(unread), id -> true)
        .linkWrites
        .forEach(
            write ->
                targets
                    .computeIfAbsent(write.link(), unused -> new TreeMap<>())
                    .put(write.commit(), write.target()));
    read.addAll(unread);
  }

  /** Refuses if a later commit that stands has set any of the undo's links as its commit did. */
  public void check(long commit, Undo undo, LongPredicate stands) {
    List<String> roots = new ArrayList<>();
    List<UndoRefusedException.Entry> entries = new ArrayList<>();
    undo.linksAsLeft()
        .forEach(
            (link, target) -> {
              if (targets
                  .getOrDefault(link, new TreeMap<>())
                  .tailMap(commit, false)
                  .entrySet()
                  .stream()
                  .noneMatch(
                      later -> later.getValue().equals(target) && stands.test(later.getKey()))) {
                return;
              }
              if (link instanceof Link.Root(String name)) {
                roots.add(name);
              } else if (link instanceof Link.Key(var index, Object key)) {
                entries.add(new UndoRefusedException.Entry(index.root(), index.type(), key));
              }
            });
    if (!roots.isEmpty() || !entries.isEmpty()) {
      throw new UndoRefusedException(commit, List.of(), roots, entries);
    }
  }
}
