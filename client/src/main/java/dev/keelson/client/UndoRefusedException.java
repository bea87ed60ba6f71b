package dev.keelson.client;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Undoing a commit would also undo later work. Nothing has been changed. */
public final class UndoRefusedException extends KeelsonException {
  private static final long serialVersionUID = 1;
  private static final int MAX_NAMED = 20;

  /**
   * A key of an index, or the id of a member of a set.
   *
   * @param type the index's stored type
   */
  public record Entry(long index, String type, Object key) {}

  private final transient List<Entry> entries;
  private final transient List<Long> objects;
  private final transient List<String> roots;

  public UndoRefusedException(long commit, List<Long> objects, List<String> roots) {
    this(commit, objects, roots, List.of());
  }

  public UndoRefusedException(
      long commit, List<Long> objects, List<String> roots, List<Entry> entries) {
    super(describe(commit, objects, roots, entries));
    this.entries = List.copyOf(entries);
    this.objects = List.copyOf(objects);
    this.roots = List.copyOf(roots);
  }

  /** For another reason than a later change, such as a {@link ConstraintException}. */
  public UndoRefusedException(long commit, String reason, List<Long> objects) {
    super("Commit " + commit + " cannot be undone. " + reason + ".");
    this.entries = List.of();
    this.objects = List.copyOf(objects);
    this.roots = List.of();
  }

  /** The objects that have changed since the commit, or are otherwise in the way. */
  public List<Long> objects() {
    return objects;
  }

  /** The roots that have changed since the commit. */
  public List<String> roots() {
    return roots;
  }

  /** The entries that have changed since the commit. */
  public List<Entry> entries() {
    return entries;
  }

  private static String describe(
      long commit, List<Long> objects, List<String> roots, List<Entry> entries) {
    int more = objects.size() + roots.size() + entries.size() - MAX_NAMED;
    return Stream.of(
                objects.stream().map(id -> "object " + id),
                roots.stream().map(name -> "root \"" + name + '"'),
                entries.stream()
                    .map(
                        one ->
                            ConflictException.subject(
                                one.index, one.type, Optional.empty(), Optional.of(one.key))))
            .flatMap(names -> names)
            .limit(MAX_NAMED)
            .collect(
                Collectors.joining(
                    ", ", "Commit " + commit + " cannot be undone. Changed since: ", ""))
        + (more > 0 ? " and " + more + " more" : "")
        + ". Undo the later commits first.";
  }
}
