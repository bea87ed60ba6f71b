package dev.keelson.client.internal.editing.log;

import dev.keelson.client.History;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the edits that release 0.5.0 stored, which wrote whole buckets of roots, to changes by
 * name. An edit changed the names in which its bucket differs from the one that it replaced.
 *
 * <p>The edit keeps its read of the whole bucket, since it did not note which names it read. If the
 * committed bucket that it replaced is no longer known, the write stays whole. It can then be saved
 * only over that very version.
 */
public final class WholeBuckets {
  /** A bucket after the edits so far, and all the names that they have changed in it. */
  private record Unsaved(Map<String, Long> roots, Set<String> changed) {}

  private final Map<Long, Unsaved> converted = new HashMap<>();
  private final Set<Long> leftWhole = new HashSet<>();

  /**
   * Converts the next edit of a session.
   *
   * @param history that in which the edit was made, or null if it cannot be asked
   */
  public Step.Edit convert(Step.Edit edit, @Nullable History history) {
    List<Write> writes = edit.writes();
    IndexUse use = new IndexUse();
    List<Integer> kept = new ArrayList<>();
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      if (BaseView.isObject(write.id())) {
        kept.add(i);
      } else if (replacedBy(edit, i, history) instanceof Map<String, Long> before) {
        noteChanges(edit, i, before, use);
      } else {
        leftWhole.add(write.id());
        kept.add(i);
      }
    }
    return kept.size() == writes.size()
        ? edit
        : edit.with(kept, StoredEdits.store(RootIndex.ID, use));
  }

  private void noteChanges(Step.Edit edit, int n, Map<String, Long> before, IndexUse use) {
    Write bucket = edit.writes().get(n);
    Map<String, Long> after = rootsIn(bucket);
    Set<String> changed =
        converted.get(bucket.id()) instanceof Unsaved earlier ? earlier.changed : new HashSet<>();
    boolean isUnseen = edit.replacesUnseen(n);
    boolean resolves = edit.origin() == Step.Origin.RESOLVED;
    // A resolution could also revert names that the session had never changed.
    Set<String> names = resolves ? Set.copyOf(changed) : differing(before, after);
    for (String name : names) {
      boolean replacesCommitted = changed.add(name) || resolves;
      use.looked()
          .put(name, replacesCommitted ? before.getOrDefault(name, Entry.NONE) : EntryRead.UNKNOWN);
      use.changed().put(name, after.getOrDefault(name, Entry.NONE));
      if (isUnseen) {
        use.unseen().put(name, new ShownEntries.Sight(EntryRead.UNKNOWN, 0, true));
      }
    }
    use.leaves().put(bucket.id(), bucket.value().length);
    converted.put(bucket.id(), new Unsaved(after, changed));
  }

  /** The bucket that the edit's n-th write replaced, or null if that is not known. */
  private @Nullable Map<String, Long> replacedBy(Step.Edit edit, int n, @Nullable History history) {
    long id = edit.writes().get(n).id();
    long version = edit.replaced()[n];
    int base = RecordedEdit.indexOf(edit.evidence().bases(), id);
    if (leftWhole.contains(id)) {
      return null;
    } else if (base >= 0) {
      return rootsIn(edit.evidence().bases().get(base));
    } else if (converted.get(id) instanceof Unsaved earlier) {
      return earlier.roots;
    } else if (version == 0) {
      return Map.of();
    } else if (version < 0 || history == null) {
      return null;
    }
    Map<String, Long> then = lookUp(() -> history.asOf(edit.snapshot()), id, version);
    return then != null ? then : lookUp(() -> history.asOf(history.newest()), id, version);
  }

  private static @Nullable Map<String, Long> lookUp(
      Supplier<Snapshot> open, long bucket, long version) {
    try (Snapshot snapshot = open.get()) {
      RootIndex roots = new RootIndex((BaseView) snapshot);
      return roots.version(bucket) == version ? roots.namesIn(bucket) : null;
    } catch (SnapshotTooOldException
        | UnavailableException
        | OverloadedException
        | IllegalArgumentException notThere) {
      return null;
    }
  }

  private static Set<String> differing(Map<String, Long> before, Map<String, Long> after) {
    return Stream.concat(before.keySet().stream(), after.keySet().stream())
        .filter(name -> !Objects.equals(before.get(name), after.get(name)))
        .collect(Collectors.toSet());
  }

  private static Map<String, Long> rootsIn(Write bucket) {
    return bucket.kind() == Write.Kind.DELETE ? Map.of() : Roots.DECODER.decode(bucket.value());
  }
}
