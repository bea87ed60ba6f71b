package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the committed values from which a session's value of a clashing object may be made. */
final class MergeBases {
  /** Each takes a few round trips. Past these the bases count as unknown. */
  private static final int MOST_VERSIONS = 100;

  /** A value that is absent if the object was. */
  private record Version(long number, byte @Nullable [] value) {}

  private final SessionState state;
  private final EditLog log;
  private final Clash clash;
  private final long id;

  /** The edits that wrote the object, back to the last merge of it. The newest comes first. */
  private final List<RecordedEdit> writers = new ArrayList<>();

  /** The earliest of those, or else the edit that clashes. */
  final RecordedEdit first;

  MergeBases(SessionState state, Clash clash) {
    this.state = state;
    this.clash = clash;
    log = state.log;
    id = clash.id();
    for (UnsavedObjects.State each = log.objects.latest(id); each != null; each = each.previous()) {
      writers.add(Objects.requireNonNull(log.find(each.edit())));
      if (writers.getLast().origin == Step.Origin.RESOLVED) {
        break;
      }
    }
    first = writers.isEmpty() ? (RecordedEdit) clash.edit() : writers.getLast();
  }

  /**
   * Every version from the oldest to the newest that the written value can come from, in that
   * order. None unless all are known, and the object existed in each.
   */
  List<byte[]> all() {
    LongSummaryStatistics range = new LongSummaryStatistics();
    for (RecordedEdit writer : writers) {
      long madeFrom = writer.versionMadeFrom(id);
      if (madeFrom == RecordedEdit.NO_BASE) {
        return List.of();
      } else if (madeFrom != RecordedEdit.REPLACED) {
        range.accept(madeFrom);
        range.accept(versionRead(writer));
      } else if (writer.equals(first)) {
        range.accept(first.versionReplaced(id));
      }
    }
    readers().forEach(edit -> range.accept(versionRead(edit)));
    return versionsBetween(range.getMin(), range.getMax());
  }

  /**
   * The one committed value that the written one was made from, if every writer says so. A {@code
   * modify} over an undisplayed change does not: it may have kept a new value, or set the same.
   */
  byte @Nullable [] derivedFrom() {
    boolean areDerived =
        writers.stream()
            .filter(edit -> edit.origin != Step.Origin.RESOLVED)
            .allMatch(
                edit ->
                    edit.derived.contains(id) && edit.versionMadeFrom(id) == RecordedEdit.REPLACED);
    // After a restore, the number of what was replaced may be that of what was displayed.
    return areDerived && (storedBase() != null || first.versionMadeFrom(id) != RecordedEdit.NO_BASE)
        ? replaced()
        : null;
  }

  /** An edit that clashes over the object too, and has changed something else instead. */
  Optional<RecordedEdit> clashingReader() {
    List<RecordedEdit> readers = readers().filter(MergeBases::changesSomething).toList();
    return readers.isEmpty()
        ? Optional.empty()
        : state.findClashes().stream()
            .filter(other -> other.id() == id)
            .map(other -> (RecordedEdit) other.edit())
            .filter(readers::contains)
            .findFirst();
  }

  private static boolean changesSomething(RecordedEdit edit) {
    return edit.written().length > 0
        || !edit.added.isEmpty()
        || edit.indexes.values().stream().anyMatch(use -> !use.changed().isEmpty());
  }

  /**
   * The other edits that read the committed object since the last merge. After the first write only
   * a nested read can do so.
   */
  private Stream<RecordedEdit> readers() {
    return log.edits().stream()
        .filter(
            edit -> edit.serial < first.serial || !(writers.isEmpty() || writers.contains(edit)))
        .filter(edit -> edit.reads.contains(id) && !log.isResolved(edit, id));
  }

  private List<byte[]> versionsBetween(long oldest, long newest) {
    List<byte[]> values = new ArrayList<>();
    Version version =
        new Version(newest, newest == first.versionReplaced(id) ? replaced() : valueOf(newest));
    while (version != null && version.value != null && values.size() < MOST_VERSIONS) {
      values.addFirst(version.value);
      if (version.number <= oldest) {
        return values;
      }
      version = oldest > 0 ? asOf(version.number - 1) : null;
    }
    return List.of();
  }

  /** The committed value that the edits replaced or else read, or null if that is not known. */
  byte @Nullable [] replaced() {
    if (storedBase() instanceof Write base) {
      return base.kind() == Write.Kind.DELETE ? null : base.value();
    }
    return valueOf(writers.isEmpty() ? versionRead(first) : first.versionReplaced(id));
  }

  /** Whether the object is known to have been absent, as when a merge has brought it back. */
  boolean replacedNothing() {
    return storedBase() instanceof Write base && base.kind() == Write.Kind.DELETE;
  }

  private @Nullable Write storedBase() {
    int stored = RecordedEdit.indexOf(first.evidence.bases(), id);
    return stored < 0 ? null : first.evidence.bases().get(stored);
  }

  /** The value of a version that an edit rests on. Null if the history no longer has it. */
  private byte @Nullable [] valueOf(long version) {
    long newest = state.position().number();
    long last = version < clash.currentVersion() ? clash.currentVersion() - 1 : newest;
    // After a restore, the edit's snapshot is a number of another database.
    for (long commit : new long[] {last, first.objects.snapshot(), version}) {
      if (version > 0 && commit >= version && commit <= newest) {
        Version then = asOf(commit);
        if (then == null || then.number <= version) {
          return then == null ? null : then.value;
        }
      }
    }
    return null;
  }

  /** Null if the history no longer has that commit. */
  private @Nullable Version asOf(long commit) {
    try (Snapshot then = state.history.asOf(commit)) {
      return new Version(StoredVersions.of(then, id), then.get(id));
    } catch (SnapshotTooOldException expired) {
      return null;
    }
  }

  private long versionRead(RecordedEdit edit) {
    return edit.versionRead(id).orElse(edit.objects.snapshot());
  }
}
