package dev.keelson.client.internal.editing.log;

import static dev.keelson.client.internal.editing.log.EditRevision.LOST;
import static dev.keelson.client.internal.editing.log.EditRevision.STALE;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.EditRevision.Read;
import dev.keelson.client.internal.editing.log.EditRevision.Written;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Gives edits the version numbers of another history, where the same number may mean another value.
 * A read is current there if the object has the same value. Any other read clashes.
 */
public final class Rebase {
  private Rebase() {}

  public static List<EditRevision> onto(View present, List<RecordedEdit> edits) {
    present.prefetch(
        edits.stream().flatMapToLong(edit -> LongStream.of(edit.reads.toArray())).toArray());
    List<EditRevision> revised = edits.stream().map(EditRevision::new).toList();
    dropUncertainBases(revised);
    revised.forEach(edit -> compareReads(edit, present));
    long now = present.commitNumber();
    for (EditRevision edit : revised) {
      edit.snapshot = acceptsCandidate(edit.original, edits) ? 0 : Math.min(edit.snapshot, now);
      edit.newestRead = now;
    }
    return revised;
  }

  /** Only its snapshot tells which value of the member the user has accepted. */
  private static boolean acceptsCandidate(RecordedEdit edit, List<RecordedEdit> edits) {
    return edit.origin == Step.Origin.RESOLVED
        && edit.indexes.keySet().stream().anyMatch(index -> IndexUse.gaveCandidates(index, edits));
  }

  /** The read of an object that should have a value with this digest. */
  static Read read(View present, long id, long digest) {
    return read(present, id, digest, 0);
  }

  /** If the object has only an older version than the one that was read, that one is lost. */
  private static Read read(View present, long id, long digest, long versionRead) {
    BaseView view = (BaseView) present; // It may be a bucket of roots, which is no object.
    long outer = view.viewLock.acquire();
    try {
      view.locate(id, BaseView.Need.VALUE);
      boolean isSame = digest == Evidences.digest(view.at.exists() ? view.at.copyOfValue() : null);
      long version = view.at.number();
      boolean isLost = versionRead == LOST || (version > 0 && version < versionRead);
      return new Read(isSame ? version : isLost ? LOST : STALE, digest);
    } finally {
      view.viewLock.holder = outer;
    }
  }

  /**
   * A write may be made from any value that the edits so far have read. Only the one that it
   * replaces is stored, and the other history cannot supply the rest.
   */
  private static void dropUncertainBases(List<EditRevision> edits) {
    Map<Long, Read> lastReads = new HashMap<>();
    Set<Long> varied = new HashSet<>();
    for (EditRevision edit : edits) {
      edit.reads.forEach(
          (id, read) -> {
            Read last = lastReads.put(id, read);
            if (edit.original.origin == Step.Origin.RESOLVED) {
              varied.remove(id);
            } else if (last != null && !last.isOfSameValueAs(read)) {
              varied.add(id);
            }
          });
      edit.writes.replaceAll(
          (id, written) ->
              varied.contains(id) && !edit.readUnsaved.contains(id)
                  ? new Written(written.write(), written.replaced(), RecordedEdit.NO_BASE)
                  : written);
    }
  }

  private static void compareReads(EditRevision edit, View present) {
    edit.reads.replaceAll(
        (id, read) -> read(present, id, digestOf(edit, id, read), read.version()));
    for (long sum : List.copyOf(edit.sumsRead.keySet())) {
      if (edit.reads.get(sum) instanceof Read read
          && read.digest() != Evidences.UNKNOWN
          && read.digest() == Evidences.digestOfSum(sum, present::get)) {
        List<Long> parts = StoredSums.partsIn(present.get(sum));
        Objects.requireNonNull(edit.sumsRead.put(sum, parts)).forEach(edit.reads::remove);
        edit.reads.put(sum, new Read(StoredVersions.of(present, sum), read.digest()));
        parts.forEach(
            part -> edit.reads.put(part, new Read(present.version(part), Evidences.UNKNOWN)));
      }
    }
    edit.writes.replaceAll(
        (id, written) ->
            new Written(
                written.write(),
                edit.reads.get(id) instanceof Read read ? Math.max(read.version(), STALE) : STALE,
                written.madeFrom() == RecordedEdit.REPLACED
                    ? RecordedEdit.REPLACED
                    : RecordedEdit.NO_BASE));
  }

  /** A file of release 0.5.0 has no digests, but it has the values that its edits replaced. */
  private static long digestOf(EditRevision edit, long id, Read read) {
    if (read.digest() != Evidences.UNKNOWN) {
      return read.digest();
    } else if (read.version() == 0) {
      return Evidences.digest(null);
    } else if (read.version() > STALE
        && edit.bases.get(id) instanceof Write base
        && edit.writes.get(id) instanceof Written written
        && read.version() >= written.replaced()) {
      return Evidences.digest(base.kind() == Write.Kind.DELETE ? null : base.value());
    }
    return Evidences.UNKNOWN;
  }
}
