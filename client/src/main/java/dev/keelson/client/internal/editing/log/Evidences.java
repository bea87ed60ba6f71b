package dev.keelson.client.internal.editing.log;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.txn.Footprint;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Notes the committed values that a stored edit rests on, which the history will not keep. */
public final class Evidences {
  private static final long UNKNOWN = 0;
  private static final long ABSENT = 1;

  private Evidences() {}

  /** The values that an edit is the first in its log to replace, as far as they are cached. */
  public static List<Write> bases(Session session, Footprint objects, EditLog log) {
    List<Write> bases = new ArrayList<>();
    for (int i = 0; i < objects.versions().length / 2; i++) {
      long id = objects.versions()[2 * i];
      if (RecordedEdit.indexOf(objects.writes(), id) >= 0
          && log.objects.latest(id) == null
          && !objects.created().contains(id)
          && cached(session, log.cache, id, objects.snapshot()) instanceof Copy copy
          && copy.value() instanceof byte[] value) {
        bases.add(new Write(id, Write.Kind.PUT, value));
      }
    }
    bases.sort(Comparator.comparingLong(Write::id));
    return List.copyOf(bases);
  }

  public static long[] digests(Session session, Cache cache, Footprint objects) {
    long[] digests = new long[objects.versions().length / 2];
    Arrays.setAll(
        digests,
        i ->
            read(session, cache, objects, i) instanceof Copy copy && !copy.isWithheld()
                ? digest(copy.value())
                : UNKNOWN);
    return digests;
  }

  /** Fills in, from the history, the digests of the values that the cache no longer had. */
  public static void complete(long[] digests, Footprint objects, LongFunction<View> asOf) {
    try {
      for (int i = 0; i < digests.length; i++) {
        long id = objects.versions()[2 * i];
        long version = objects.versions()[2 * i + 1];
        if (digests[i] == UNKNOWN && BaseView.isObject(id)) {
          View then = asOf.apply(Math.max(version, objects.snapshot()));
          digests[i] = then.version(id) <= version ? digest(then.get(id)) : UNKNOWN;
        }
      }
    } catch (SnapshotTooOldException expired) {
      // The rest will clash after a restore.
    }
  }

  /**
   * Gives an edit, in place, the version numbers of a restored database, where every object has a
   * new one. A read is current there if the object has the same value. Any other read clashes.
   */
  public static void renumber(Step.Edit edit, BaseView restored) {
    long outer = restored.viewLock.acquire();
    try {
      for (int i = 0; i < edit.readIds().length; i++) {
        long id = edit.readIds()[i];
        restored.locate(id, BaseView.Need.VALUE);
        Cursor at = restored.at;
        boolean isSame =
            edit.evidence().digests()[i] == digest(at.exists() ? at.copyOfValue() : null);
        // A backup leaves deleted objects out, so those are back at version 0.
        edit.readVersions()[i] = isSame ? at.number() : -1;
        int write = RecordedEdit.indexOf(edit.writes(), id);
        if (write >= 0) {
          edit.replaced()[write] = edit.readVersions()[i];
        }
      }
      long[] madeFrom = edit.madeFrom();
      Arrays.setAll(
          madeFrom, i -> madeFrom[i] == RecordedEdit.REPLACED ? madeFrom[i] : RecordedEdit.NO_BASE);
    } finally {
      restored.viewLock.holder = outer;
    }
  }

  /** The version that the edit's n-th read rests on, if the cache has it. */
  private static @Nullable Copy read(Session session, Cache cache, Footprint objects, int n) {
    long id = objects.versions()[2 * n];
    long version = objects.versions()[2 * n + 1];
    if (version == 0) {
      return Copy.NEVER_USED;
    }
    Copy copy = cached(session, cache, id, Math.max(version, objects.snapshot()));
    return copy != null && copy.number() <= version ? copy : null;
  }

  private static @Nullable Copy cached(Session session, Cache cache, long id, long commit) {
    return session.<@Nullable Copy>callInOrder(() -> cache.find(id, commit));
  }

  public static long digest(byte @Nullable [] value) {
    return value == null ? ABSENT : ByteBuffer.wrap(newDigest().digest(value)).getLong() | 2;
  }

  static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}
