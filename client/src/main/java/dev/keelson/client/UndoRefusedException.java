package dev.keelson.client;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Undoing a commit would also undo later work. Nothing has been changed. */
public final class UndoRefusedException extends KeelsonException {
  private static final long serialVersionUID = 1;
  private static final int MAX_NAMED = 20;

  private final transient List<Long> objects;
  private final transient List<String> roots;

  public UndoRefusedException(long commit, List<Long> objects, List<String> roots) {
    super(describe(commit, objects, roots));
    this.objects = List.copyOf(objects);
    this.roots = List.copyOf(roots);
  }

  /** The objects that have changed since the commit. */
  public List<Long> objects() {
    return objects;
  }

  /** The roots that have changed since the commit. */
  public List<String> roots() {
    return roots;
  }

  private static String describe(long commit, List<Long> objects, List<String> roots) {
    int more = objects.size() + roots.size() - MAX_NAMED;
    return Stream.concat(
                objects.stream().map(id -> "object " + id),
                roots.stream().map(name -> "root \"" + name + '"'))
            .limit(MAX_NAMED)
            .collect(
                Collectors.joining(
                    ", ", "Commit " + commit + " cannot be undone. Changed since: ", ""))
        + (more > 0 ? " and " + more + " more" : "")
        + ". Undo the later commits first.";
  }
}
