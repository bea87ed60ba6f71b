package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * A recorded edit taken apart, to be given other reads, ids or evidence without running its body.
 */
public final class EditRevision {
  /** As the version of a read, it makes the read clash whatever the object's version is. */
  static final long STALE = -1;

  /** The same, for a read of a commit that a take-over or a restore has lost. */
  public static final long LOST = -2;

  record Read(long version, long digest) {
    boolean isOfSameValueAs(Read other) {
      return (digest == Evidences.UNKNOWN || other.digest == Evidences.UNKNOWN)
          ? version == other.version
          : digest == other.digest;
    }
  }

  record Written(Write write, long replaced, long madeFrom) {}

  final RecordedEdit original;
  final Map<Long, Read> reads = new LinkedHashMap<>();
  final Map<Long, Written> writes = new TreeMap<>();
  final Map<Long, Write> bases = new TreeMap<>();
  final Map<IndexId, IndexUse> indexes;
  final Map<Long, Long> added;
  final Map<Long, List<Long>> sumsRead;
  final Set<Long> restsOn;
  List<Step.Place> areas;
  ObjectSet created;
  ObjectSet derived;
  Creations creations;
  ObjectSet readUnsaved;
  ObjectSet nodes;
  long snapshot;
  long newestRead;
  long seal;
  private boolean keepsBody = true;
  private int rebases;

  public EditRevision(RecordedEdit edit) {
    original = edit;
    Footprint objects = edit.objects;
    long[] digests = edit.evidence.digests();
    for (int i = 0; i < objects.versions().length / 2; i++) {
      reads.merge(
          objects.versions()[2 * i],
          new Read(
              objects.versions()[2 * i + 1], digests.length == 0 ? Evidences.UNKNOWN : digests[i]),
          (one, other) -> one.version <= other.version ? one : other);
    }
    for (int i = 0; i < objects.writes().size(); i++) {
      Write write = objects.writes().get(i);
      writes.put(write.id(), new Written(write, edit.replaced[i], edit.madeFrom[i]));
    }
    edit.evidence.bases().forEach(base -> bases.put(base.id(), base));
    indexes = new LinkedHashMap<>(edit.indexes);
    added = new LinkedHashMap<>(edit.added);
    sumsRead = new HashMap<>(edit.sumsRead);
    restsOn = new HashSet<>(objects.restsOn());
    areas = edit.evidence.areas();
    created = objects.created();
    derived = edit.derived;
    creations = edit.creations;
    readUnsaved = objects.readUnsaved();
    nodes = objects.nodes();
    snapshot = objects.snapshot();
    newestRead = objects.newestRead();
    seal = edit.evidence.seal();
    rebases = edit.rebases;
  }

  public void setSeal(long id) {
    seal = id;
  }

  /** After a rebase: it may have seen any commit so far, under that commit's former number. */
  public void enterNewHistory() {
    rebases++;
    snapshot = newestRead;
  }

  /** Makes it clash until the user accepts it, through a stale read of its seal. */
  public void markUnverified() {
    reads.put(seal, new Read(STALE, Evidences.UNKNOWN));
  }

  /** It no longer clashes through any of these seals, nor accepts other edits that do. */
  public void forgetVerdictsOn(Set<Long> seals) {
    reads.keySet().removeAll(seals);
  }

  /** For a body that may hold the former id of a new object. */
  public void dropBody() {
    keepsBody = false;
  }

  /** The result equals the original, so the application's references to that stay valid. */
  public RecordedEdit toEdit() {
    Footprint objects =
        new Footprint(
            snapshot,
            writes.values().stream().map(Written::write).toList(),
            created,
            reads.entrySet().stream()
                .flatMapToLong(read -> LongStream.of(read.getKey(), read.getValue().version))
                .toArray(),
            readUnsaved,
            nodes,
            Set.copyOf(restsOn),
            newestRead,
            original.objects.message());
    RecordedEdit edit =
        new RecordedEdit(
            original.serial,
            original.label(),
            keepsBody ? original.body : null,
            objects,
            writes.values().stream().mapToLong(Written::replaced).toArray(),
            writes.values().stream().mapToLong(Written::madeFrom).toArray(),
            indexes,
            added,
            sumsRead,
            original.growth,
            keepsBody ? creations : Creations.NONE,
            original.origin,
            new Step.Evidence(
                seal,
                original.evidence.run(),
                List.copyOf(bases.values()),
                reads.values().stream().mapToLong(Read::digest).toArray(),
                areas));
    edit.identity = original.identity;
    edit.firstRun = original.firstRun;
    edit.rebases = rebases;
    edit.derived = derived;
    edit.putsFromOwnReads = original.putsFromOwnReads;
    edit.isSavedByCopy = original.isSavedByCopy && rebases == original.rebases;
    edit.newestShown = rebases == original.rebases ? original.newestShown : Long.MAX_VALUE;
    return edit;
  }
}
