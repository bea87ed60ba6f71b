package dev.keelson.client.internal.undo;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.view.PastReads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Finds the later work on roots and entries, whatever value it has left them with. */
public final class LaterLinks {
  /** The commits after the one and up to the other. */
  private record Span(long start, long end) {}

  private final PastReads reads;
  private final Map<Link, Span> read = new HashMap<>();

  /** For each link, what each commit that changed it made it lead to. */
  private final Map<Link, NavigableMap<Long, Long>> changes = new HashMap<>();

  public LaterLinks(PastReads reads) {
    this.reads = reads;
  }

  /**
   * Reads what it has not yet, and returns the objects that a next change of a link would write.
   *
   * @param starts for each link, the commit after which its changes matter
   */
  public Set<Long> read(Map<Link, Long> starts, long present) {
    Map<Link, Long> unread = new HashMap<>(starts);
    unread.replaceAll(
        (link, start) ->
            read.get(link) instanceof Span span && span.start <= start
                ? Math.max(start, span.end)
                : start);
    Set<Long> holders =
        LinkWalk.run(
            reads,
            unread,
            present,
            (commit, link, target) ->
                changes.computeIfAbsent(link, unused -> new TreeMap<>()).put(commit, target));
    starts.forEach((link, start) -> read.put(link, new Span(start, present)));
    return holders;
  }

  /** The commits that it has read to have changed any of these links after its start. */
  public Set<Long> changersOf(Map<Link, Long> starts) {
    return starts.entrySet().stream()
        .flatMap(each -> changesAfter(each.getValue(), each.getKey()).keySet().stream())
        .collect(Collectors.toSet());
  }

  /**
   * Refuses if work in force has changed any of a commit's links since.
   *
   * @param left what the commit made each lead to
   * @param isTidied tells the commit's objects that are gone, whose links anybody may have changed
   */
  public void check(long commit, Map<Link, Long> left, InForce state, LongPredicate isTidied) {
    List<String> roots = new ArrayList<>();
    List<UndoRefusedException.Entry> entries = new ArrayList<>();
    left.forEach(
        (link, target) -> {
          if (changesAfter(commit, link).entrySet().stream()
              .filter(later -> !isTidied.test(target) || later.getValue().equals(target))
              .noneMatch(later -> state.isWork(later.getKey()))) {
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

  private Map<Long, Long> changesAfter(long commit, Link link) {
    return changes.get(link) instanceof NavigableMap<Long, Long> all
        ? all.tailMap(commit, false)
        : Map.of();
  }
}
