package dev.keelson.client.internal;

import dev.keelson.client.History.Change;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Exchange;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive commits, with each version that they made or replaced.
 *
 * @param first the number of the first
 * @param changed for each, its objects in ascending order
 * @param versions by id, and then newest first. Large values may be withheld
 */
record ChangeBatch(long first, List<long[]> changed, List<Version> versions) {
  static final ChangeBatch NONE = new ChangeBatch(0, List.of(), List.of());
  private static final Comparator<Version> ORDER =
      (a, b) ->
          a.id() != b.id() ? Long.compare(a.id(), b.id()) : Long.compare(b.number(), a.number());

  /** A batch whose versions are on their way, unless it needs none. */
  record Asked(long first, List<long[]> changed, @Nullable Exchange call) {
    long last() {
      return first + changed.size() - 1;
    }

    /** {@link #NONE} if it is refused. Reading one commit by itself then tells why. */
    ChangeBatch await(PastReads reads) {
      if (call == null) {
        return new ChangeBatch(first, changed, List.of());
      }
      return new Caller(reads.session(), reads.deadlines().get()).finish(call)
              instanceof Reply.Scanned scanned
          ? new ChangeBatch(first, changed, scanned.versions().stream().sorted(ORDER).toList())
          : NONE;
    }
  }

  /** Asks for up to so many commits, as far as one call can name their versions. */
  static Asked ask(PastReads reads, long first, int most, int maxBytes) {
    List<long[]> changed = new ArrayList<>();
    List<Version> wanted = new ArrayList<>();
    for (CommitRecord record : new CommitLogReader(reads).records(first, most)) {
      long[] ids =
          LongStream.concat(Arrays.stream(record.written()), Arrays.stream(record.deleted()))
              .filter(BaseView::isObject)
              .sorted()
              .toArray();
      if (wanted.size() + 2 * ids.length > Limits.VERSIONS_AT_ONCE) {
        break;
      }
      long number = first + changed.size();
      for (long id : ids) {
        wanted.add(Version.withheld(id, number));
        wanted.add(Version.withheld(id, number - 1));
      }
      changed.add(ids);
    }
    if (wanted.isEmpty()) {
      return new Asked(first, changed, null);
    }
    wanted.sort(ORDER);
    List<Version> distinct =
        IntStream.range(0, wanted.size())
            .filter(i -> i == 0 || ORDER.compare(wanted.get(i - 1), wanted.get(i)) != 0)
            .mapToObj(wanted::get)
            .toList();
    Request request =
        new Request.VersionsAt(
            distinct.stream().mapToLong(Version::id).toArray(),
            distinct.stream().mapToLong(Version::number).toArray(),
            maxBytes);
    return new Asked(first, changed, reads.session().submit(reads.cache(), request, null));
  }

  int size() {
    return changed.size();
  }

  long last() {
    return first + size() - 1;
  }

  long bytes() {
    return versions.stream().mapToLong(version -> version.bytes().length).sum();
  }

  boolean isComplete() {
    return versions.stream().noneMatch(ChangeBatch::isWithheld);
  }

  /** Null if it lacks that commit, or one of its values. */
  @Nullable List<Change> changesOf(long commit) {
    if (commit < first || commit > last()) {
      return null;
    }
    List<Change> changes = new ArrayList<>();
    for (long id : changed.get((int) (commit - first))) {
      Version before = versionAt(id, commit - 1);
      Version after = versionAt(id, commit);
      if (after == null || after.number() != commit || isWithheld(after) || isWithheld(before)) {
        return null;
      }
      changes.add(new Change(id, valueOf(before), valueOf(after)));
    }
    return changes;
  }

  private @Nullable Version versionAt(long id, long number) {
    int found = Collections.binarySearch(versions, Version.withheld(id, number), ORDER);
    int at = found < 0 ? -found - 1 : found;
    return at < versions.size() && versions.get(at).id() == id ? versions.get(at) : null;
  }

  private static boolean isWithheld(@Nullable Version version) {
    return version != null && version.kind() == Version.Kind.WITHHELD;
  }

  /** A copy, since one commit's result is the next one's start, and callers may change it. */
  private static byte @Nullable [] valueOf(@Nullable Version version) {
    return version == null || version.kind() == Version.Kind.DELETED
        ? null
        : version.bytes().clone();
  }
}
