package dev.keelson.client.internal.editing.log;

import static dev.keelson.client.internal.editing.log.EditRevision.STALE;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.EditRevision.Read;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An alternative's edits as an export carries them. An import gives them new ids, and keeps their
 * clashes: a read is current there if the imported object, with its old ids put back, is what it
 * read.
 *
 * @param ids all that the edits, and the objects that they read, refer to
 */
public record PortableEdits(List<Step.Edit> edits, List<Long> ids) {
  /** As a digest: the read was current, of an object that an import stores in another form. */
  private static final long REBUILT = 4;

  /**
   * Throws {@link NotPortableException} rather than lose an edit, or the check of what it read.
   *
   * @param isSameDatabase whether the edits were made in the snapshot's, with no restore between
   * @param unusedId one that the export has no object for
   * @param canonical gives the same bytes for a value before and after its import
   */
  public static PortableEdits of(
      View snapshot,
      boolean isSameDatabase,
      List<Step.Edit> stored,
      long unusedId,
      UnaryOperator<byte[]> canonical) {
    List<RecordedEdit> loaded = new ArrayList<>();
    for (Step.Edit edit : stored) {
      RecordedEdit one = StoredEdits.load(edit);
      loaded.add(isSameDatabase ? withDigests(one, snapshot) : one);
    }
    Set<Long> ids = new TreeSet<>();
    Renumbering trial =
        Renumbering.ofAll(
            id -> {
              ids.add(id);
              return id ^ 1;
            });
    List<Step.Edit> edits = new ArrayList<>();
    PageMasks created = new PageMasks();
    for (EditRevision edit : Rebase.onto(snapshot, loaded)) {
      created.addAll(edit.created);
      // No colleague can have changed a table that only the edits have.
      edit.indexes
          .keySet()
          .removeIf(index -> index.type().equals(IndexId.TABLE) && created.contains(index.root()));
      if (edit.writes.values().stream().anyMatch(each -> !isPortable(each.write(), snapshot))) {
        throw new NotPortableException(
            edit, "replaces a table's definition or a bucket of roots as bytes");
      }
      edit.seal = edit.seal == 0 ? unusedId : edit.seal;
      dropWhatIsNotExported(edit, snapshot, trial);
      edit.reads.replaceAll((id, read) -> exported(read, snapshot.get(id), trial, canonical));
      edits.add(StoredEdits.store(edit.toEdit()));
      trial.apply(new EditRevision(edit.toEdit()));
    }
    return new PortableEdits(edits, List.copyOf(ids));
  }

  /**
   * The edits for the importing database, to be compared by value when they are opened.
   *
   * @param imported has the objects as the import stored them
   * @param newIds one for each of {@link #ids}
   */
  public List<Step.Edit> renumbered(
      View imported, List<Long> newIds, UnaryOperator<byte[]> canonical) {
    Renumbering forth = between(ids, newIds);
    Renumbering back = between(newIds, ids);
    List<Step.Edit> renumbered = new ArrayList<>();
    for (Step.Edit stored : edits) {
      EditRevision edit = new EditRevision(StoredEdits.load(stored));
      forth.apply(edit);
      PortableQueries.runAgain(edit, imported, forth::idOf, back::idOf);
      imported.prefetch(edit.reads.keySet().stream().mapToLong(id -> id).toArray());
      edit.reads.replaceAll(
          (id, read) ->
              imported.get(id) instanceof byte[] value
                      && (read.digest() == REBUILT
                          || read.digest()
                              == Evidences.digest(canonical.apply(relinked(value, back))))
                  ? new Read(STALE, Evidences.digest(value))
                  : read);
      renumbered.add(StoredEdits.store(edit.toEdit()));
    }
    return renumbered;
  }

  /**
   * Release 0.5.0 stored none, but the database in which an edit was made still has its versions.
   */
  private static RecordedEdit withDigests(RecordedEdit stored, View snapshot) {
    if (stored.evidence.digests().length > 0) {
      return stored;
    }
    EditRevision edit = new EditRevision(stored);
    snapshot.prefetch(stored.reads.toArray());
    edit.reads.replaceAll(
        (id, read) ->
            BaseView.isObject(id) && StoredVersions.of(snapshot, id) == read.version()
                ? new Read(read.version(), Evidences.digest(snapshot.get(id)))
                : read);
    return edit.toEdit();
  }

  private static boolean isPortable(Write write, View snapshot) {
    return BaseView.isObject(write.id()) && !Membership.isInternal(snapshot.get(write.id()));
  }

  /** An import builds the indexes of tables anew, under keys that hold the new ids. */
  private static void dropWhatIsNotExported(EditRevision edit, View snapshot, Renumbering trial) {
    if (edit.reads.keySet().stream().anyMatch(id -> !BaseView.isObject(id))) {
      throw new NotPortableException(
          edit, "was stored without the names of the roots that it read");
    }
    PortableQueries.export(edit, snapshot, trial::idOf);
    PortableQueries.widenToWholeSets(edit, snapshot);
    edit.reads
        .keySet()
        .removeIf(
            id ->
                Membership.isInternal(snapshot.get(id))
                    && !Membership.isDefinition(snapshot.get(id)));
    edit.nodes = ObjectSet.EMPTY;
    edit.snapshot = 0;
  }

  private static Read exported(
      Read read, byte @Nullable [] value, Renumbering trial, UnaryOperator<byte[]> canonical) {
    if (read.version() <= STALE) {
      return new Read(STALE, Evidences.UNKNOWN);
    } else if (value == null) {
      return new Read(STALE, read.digest());
    }
    var unused = relinked(value, trial);
    if (IndexNodes.isNode(value) || Membership.isDefinition(value)) {
      return new Read(STALE, REBUILT);
    }
    // The digest of a sum is of its total, and stays.
    boolean isOfBytes = read.digest() == Evidences.digest(value);
    return new Read(STALE, isOfBytes ? Evidences.digest(canonical.apply(value)) : read.digest());
  }

  private static byte[] relinked(byte[] value, Renumbering ids) {
    try {
      return ids.relinked(value);
    } catch (KeelsonException foreignCbor) {
      return value; // It is exported as plain bytes.
    }
  }

  private static Renumbering between(List<Long> from, List<Long> to) {
    Map<Long, Long> ids = new HashMap<>();
    IntStream.range(0, from.size()).forEach(i -> ids.put(from.get(i), to.get(i)));
    return Renumbering.ofAll(id -> ids.getOrDefault(id, id));
  }
}
