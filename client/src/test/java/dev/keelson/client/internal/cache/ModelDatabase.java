package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Difference;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Every version of every object, and a gateway's side of the protocol at its plainest. */
public final class ModelDatabase {
  public final long identity;
  final List<ModelSession> sessions = new ArrayList<>();
  private final NavigableMap<Long, NavigableMap<Long, Version>> objects = new TreeMap<>();
  public long number = 1;

  /** Snapshots below this are too old. */
  public long floor;

  /** What every answer calls hot. */
  public volatile List<Answer.Hot> hot = List.of();

  public boolean tracks = true;
  public boolean pushesDifferences;
  public boolean differencesAreLate;
  public boolean pushesValues = true;

  public ModelDatabase(long identity) {
    this.identity = identity;
  }

  /** Writes these values, or deletes for null. */
  public long commit(Map<Long, byte[]> values, ModelSession writer) {
    number++;
    values.forEach(
        (id, value) -> {
          Version version =
              value == null ? Version.deleted(id, number) : Version.value(id, number, value);
          objects.computeIfAbsent(id, _ -> new TreeMap<>()).put(number, version);
          for (ModelSession session : sessions) {
            if ((session.trackedSlots(Ids.page(id)) & Ids.bit(id)) != 0) {
              boolean push = pushesValues && session != writer && version.bytes().length <= 1024;
              session.pending.put(id, push ? version : mark(version));
            }
          }
        });
    return number;
  }

  /** The object at a snapshot. One that was never used is deleted at 0. */
  public Version at(long id, long snapshot) {
    var entry = objects.getOrDefault(id, Collections.emptyNavigableMap()).floorEntry(snapshot);
    return entry == null ? Version.deleted(id, 0) : entry.getValue();
  }

  /** What the history says of a commit. */
  public Version recordOf(long commit) {
    CommitRecord record =
        new CommitRecord(0, "", "", idsIn(commit, false), idsIn(commit, true), List.of(), null);
    return Version.value(0, commit, CommitRecord.CODEC.encode(record));
  }

  private long[] idsIn(long commit, boolean deleted) {
    return objects.values().stream()
        .map(versions -> versions.get(commit))
        .filter(version -> version != null && deleted == (version.kind() == Version.Kind.DELETED))
        .mapToLong(Version::id)
        .toArray();
  }

  public List<Version> newer(ObjectSet reads, long snapshot) {
    List<Version> newer = new ArrayList<>();
    reads.forEach(
        id -> {
          if (at(id, number).number() > snapshot) {
            newer.add(mark(at(id, number)));
          }
        });
    return newer;
  }

  public ModelSession open() {
    sessions.add(new ModelSession());
    return sessions.getLast();
  }

  private static Version mark(Version version) {
    return Version.mark(version.id(), version.number(), version.kind() == Version.Kind.DELETED);
  }

  public final class ModelSession {
    private final Map<Long, Long> tracked = new HashMap<>();
    private final Map<Long, Version> pending = new TreeMap<>();

    public long trackedSlots(long page) {
      return tracked.getOrDefault(page, 0L);
    }

    public void forget(long page, long slots) {
      tracked.put(page, trackedSlots(page) & ~slots);
    }

    public Answer.Changes takeChanges() {
      List<Version> versions = new ArrayList<>();
      for (Version version : List.copyOf(pending.values())) {
        if (!pushesDifferences || version.kind() != Version.Kind.VALUE) {
          versions.add(pending.remove(version.id()));
        } else if (differencesAreLate) {
          versions.add(
              new Version(version.id(), version.number(), Version.Kind.DELTA, Difference.NONE));
        } else {
          versions.add(lastSteps(pending.remove(version.id())));
        }
      }
      return new Answer.Changes(1, number, versions, hot);
    }

    /** The version as its last few steps, which need not reach back to what the client holds. */
    private Version lastSteps(Version version) {
      ByteArrayOutputStream steps = new ByteArrayOutputStream();
      List<Version> all =
          List.copyOf(objects.get(version.id()).headMap(version.number(), true).values());
      for (int i = Math.max(1, all.size() - 3); i < all.size(); i++) {
        Version base = all.get(i - 1);
        byte[] step = Difference.between(base.number(), base.bytes(), all.get(i).bytes());
        if (step.length == 0) {
          steps.reset();
        }
        steps.writeBytes(step);
      }
      return steps.size() == 0
          ? version
          : new Version(version.id(), version.number(), Version.Kind.DELTA, steps.toByteArray());
    }

    public PageImage fetch(long snapshot, PageQuery query) {
      boolean track = query.track() && tracks;
      List<Version> versions = new ArrayList<>();
      List<Version> later = new ArrayList<>();
      for (int slot = 0; slot < Ids.SLOTS; slot++) {
        long id = Ids.of(query.page(), slot);
        Version version = at(id, snapshot);
        if ((query.mask() & Ids.bit(id)) != 0 && version.number() > query.since()) {
          boolean large = version.bytes().length > Limits.SMALL_OBJECT_BYTES;
          boolean alone = Long.bitCount(query.mask()) == 1;
          versions.add(alone ? shortened(version, query.since()) : large ? mark(version) : version);
        }
        if (track && (query.mask() & Ids.bit(id)) != 0 && at(id, number).number() > snapshot) {
          later.add(mark(at(id, number)));
        }
      }
      if (track) {
        tracked.merge(query.page(), query.mask(), (a, b) -> a | b);
      }
      return new PageImage(query.page(), versions, track, later);
    }

    public Version shortened(Version version, long held) {
      Version base = at(version.id(), held);
      byte[] delta =
          base.number() == held && base.bytes().length > 0 && version.bytes().length > 1024
              ? Difference.between(held, base.bytes(), version.bytes())
              : Difference.NONE;
      return delta.length == 0
          ? version
          : new Version(version.id(), version.number(), Version.Kind.DELTA, delta);
    }
  }
}
