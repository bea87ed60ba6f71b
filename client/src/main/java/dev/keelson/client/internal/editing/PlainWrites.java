package dev.keelson.client.internal.editing;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes an edit's writes rest on the versions that the session showed. The version that the edit
 * has read is lowered to that one, so it clashes if there is a later one.
 *
 * <p>A plain put or a deletion does not say what it was made from, and the program may have kept
 * any value that it was ever shown: it rests on the first. A {@code modify} is given the present
 * value, but may set a field whose change the user has not seen: it rests on the last. A {@code
 * put(ref, from, to)} has checked each field that it sets, and rests on what it read.
 */
final class PlainWrites {
  /** See {@code RecordedEdit.replaced}. */
  final long[] replaced;

  /** See {@code RecordedEdit.madeFrom}. */
  final long[] madeFrom;

  /** See {@link RecordedEdit#putsFromOwnReads}. */
  final PageMasks fromOwnReads = new PageMasks();

  /** See {@link RecordedEdit#derived}. */
  final PageMasks derived = new PageMasks();

  /** Whether a checked put keeps a colleague's change that was neither shown nor accepted. */
  boolean keepsUnseenChange;

  private final SessionState state;
  private final EditLog earlier;
  private final DraftHost host;
  private final @Nullable RecordedEdit redone;
  private final Accepted accepted;

  /** By object, the oldest version that the edit's last run rests on. */
  private final Map<Long, Long> readBefore = new HashMap<>();

  /**
   * Lowers the versions in the footprint of a body that has just run.
   *
   * @param earlier the edits before it
   * @param redone the edit's last run, if this is a redo
   */
  PlainWrites(
      SessionState state,
      EditLog earlier,
      DraftHost host,
      Footprint objects,
      @Nullable RecordedEdit redone,
      Accepted accepted) {
    this.state = state;
    this.earlier = earlier;
    this.host = host;
    this.redone = redone;
    this.accepted = accepted;
    long[] before = redone == null ? new long[0] : redone.objects.versions();
    for (int i = 0; i < before.length; i += 2) {
      readBefore.merge(before[i], before[i + 1], Math::min);
    }
    replaced = new long[objects.writes().size()];
    madeFrom = new long[replaced.length];
    Arrays.fill(replaced, objects.snapshot());
    for (Write write : objects.writes()) {
      if (write.kind() == Write.Kind.PUT && !objects.created().contains(write.id())) {
        if (isPlainPut(write)) {
          notePut(write.id());
        } else if (host.draft.wasOnlyDerived(write.id())) {
          derived.add(write.id());
        }
      }
    }
    long[] versions = objects.versions();
    for (int i = 0; i < versions.length; i += 2) {
      long id = versions[i];
      int n = RecordedEdit.indexOf(objects.writes(), id);
      // A later version was seen by a nested read, which the draft could not follow.
      if (n >= 0 && versions[i + 1] <= objects.snapshot()) {
        replaced[n] = versions[i + 1];
        if (!objects.created().contains(id) && !earlier.objects.isCreated(id)) {
          versions[i + 1] = versionToRestOn(objects.writes().get(n), n);
        }
      }
    }
  }

  private boolean isPlainPut(Write write) {
    return write.kind() == Write.Kind.PUT && host.draft.wasPutPlainly(write.id());
  }

  private void notePut(long id) {
    boolean wasNeverShown =
        isWrittenAgain(id)
            ? redone != null && redone.putsFromOwnReads.contains(id)
            : state.shownVersions.of(id).isEmpty();
    if (wasNeverShown && host.draft.wasReadByBody(id)) {
      fromOwnReads.add(id);
    } else if (isWrittenAgain(id) && !Arrays.equals(unsavedBeneathLastRun(id), unsavedIn(id))) {
      throw cannotRedo(id);
    }
  }

  /** For the n-th write. Also notes what its value may be made from. */
  private long versionToRestOn(Write write, int n) {
    long id = write.id();
    long read = replaced[n];
    OptionalLong shown = state.shownVersions.of(id);
    UnsavedObjects.State unsaved = earlier.objects.latest(id);
    long known;
    if (write.kind() == Write.Kind.DELETE) {
      // A deletion stores no old value, so a redo on the user's word is enough.
      long whole = host.deletedParts.getOrDefault(id, id);
      boolean isAccepted =
          read <= accepted.versionOf(whole)
              || (isWrittenAgain(id) && state.shownVersions.hasShown(id, read));
      known = isAccepted ? read : shown.orElse(read);
    } else if (host.draft.wasOnlyPutChecked(id)) {
      keepsUnseenChange |= lastSeen(id, read) < read;
      return read;
    } else if (!isPlainPut(write) || fromOwnReads.contains(id)) {
      known = lastSeen(id, read);
    } else if (isWrittenAgain(id) && read > readBefore.getOrDefault(id, read)) {
      throw cannotRedo(id);
    } else {
      known = shown.orElse(read);
    }
    // An unsaved value has the colleagues' changes up to the version that it replaces.
    long beneath = unsaved == null ? read : Math.min(read, unsaved.state().replaces);
    long newestShown = Math.min(read, state.shownVersions.newestOf(id));
    if (known >= beneath && !(isPlainPut(write) && newestShown > beneath)) {
      return read;
    }
    boolean mayUseRead =
        unsaved == null
            && write.kind() != Write.Kind.DELETE
            && (!isPlainPut(write) || host.draft.wasReadByBody(id));
    long latest = mayUseRead ? read : newestShown;
    madeFrom[n] = known <= 0 ? RecordedEdit.NO_BASE : latest;
    return known;
  }

  /** The newest version that the user has been shown or has accepted, if there is any. */
  private long lastSeen(long id, long read) {
    return earlier.objects.isUnasked(id)
        ? Math.max(accepted.versionOf(id), state.shownVersions.lastOf(id).orElse(read))
        : read;
  }

  private boolean isWrittenAgain(long id) {
    return redone != null && RecordedEdit.indexOf(redone.objects.writes(), id) >= 0;
  }

  /** What the earlier edits have made of an object, if they wrote it. */
  private byte @Nullable [] unsavedIn(long id) {
    return earlier.objects.latest(id) instanceof UnsavedObjects.State unsaved
        ? unsaved.value()
        : null;
  }

  /** The same before the redo. */
  private byte @Nullable [] unsavedBeneathLastRun(long id) {
    UnsavedObjects.State each = state.log.objects.latest(id);
    while (each != null && redone != null && each.edit() >= redone.serial) {
      each = each.previous();
    }
    return each == null ? null : each.value();
  }

  private KeelsonException cannotRedo(long id) {
    return new KeelsonException(
        ("Nothing was redone, and the edits are kept. \"%s\" replaces object %d by a plain put, which"
                + " may store an old value over what has changed since. Merge the clashes, or discard"
                + " that edit. An edit can be redone if it uses modify, or put(ref, from, to).")
            .formatted(redone, id));
  }
}
