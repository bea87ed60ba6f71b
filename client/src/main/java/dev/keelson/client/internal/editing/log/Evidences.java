package dev.keelson.client.internal.editing.log;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.SumObject;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Write;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Notes the committed values that a stored edit rests on, which the history will not keep. */
public final class Evidences {
  public static final long UNKNOWN = 0;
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

  /** See {@link Step.Evidence#areas}. */
  public static List<Step.Place> areas(Cache cache, Footprint objects) {
    Rights rights = cache.knownRights();
    if (rights.areas().isEmpty()) {
      return List.of();
    }
    long[] versions = objects.versions();
    return LongStream.concat(
            objects.writes().stream().mapToLong(Write::id),
            IntStream.range(0, versions.length / 2).mapToLong(i -> versions[2 * i]))
        .mapToInt(Ids::shard)
        .distinct()
        .mapToObj(shard -> new Step.Place(shard, rights.areaOf(shard)))
        .filter(place -> !place.area().isEmpty())
        .toList();
  }

  public static long[] digests(Session session, Cache cache, Footprint objects) {
    Map<Long, Copy> ofSums = new HashMap<>();
    long[] digests = new long[objects.versions().length / 2];
    for (int i = 0; i < digests.length; i++) {
      if (read(session, cache, objects, i) instanceof Copy copy && !copy.isWithheld()) {
        digests[i] = digest(copy.value());
        if (IndexNodes.isOfSum(copy.value())) {
          ofSums.put(objects.versions()[2 * i], copy);
        }
      }
    }
    for (int i = 0; i < digests.length && !ofSums.isEmpty(); i++) {
      long id = objects.versions()[2 * i];
      long total = digestOfSum(id, part -> ofSums.getOrDefault(part, Copy.NEVER_USED).value());
      if (total != UNKNOWN && RecordedEdit.indexOf(objects.writes(), id) < 0) {
        digests[i] = total;
      }
    }
    return digests;
  }

  /** That of a sum's total, however it is spread. Unknown unless the values have all of a sum. */
  static long digestOfSum(long id, LongFunction<byte @Nullable []> values) {
    byte[] root = values.apply(id);
    if (root == null || !IndexNodes.isOfSum(root) || StoredForms.ifInstalled().isEmpty()) {
      return UNKNOWN;
    }
    StoredForms.Sums form = StoredForms.installed().sums();
    SumObject sum = form.decode(root);
    long total = sum.value();
    for (long part : sum.parts()) {
      if (!(values.apply(part) instanceof byte[] value)) {
        return UNKNOWN;
      }
      total += form.decode(value).value();
    }
    return sum.root() == 0
        ? digest(ByteBuffer.allocate(Long.BYTES).putLong(total).array())
        : UNKNOWN;
  }

  /** Fills in, from the history, the digests of the values that the cache no longer had. */
  public static void complete(long[] digests, Footprint objects, LongFunction<View> asOf) {
    try {
      for (int i = 0; i < digests.length; i++) {
        long id = objects.versions()[2 * i];
        long version = objects.versions()[2 * i + 1];
        if (digests[i] == UNKNOWN && BaseView.isObject(id)) {
          View then = asOf.apply(Math.max(version, objects.snapshot()));
          digests[i] = StoredVersions.of(then, id) <= version ? digest(then.get(id)) : UNKNOWN;
        }
      }
    } catch (SnapshotTooOldException expired) {
      // The rest will clash after a restore.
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
