package dev.keelson.client.internal.editing.log;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditRevision.Read;
import dev.keelson.client.internal.editing.log.EditRevision.Written;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the edits that a copy of the file has saved made of each object and key, going through the
 * log in order. A later edit that used this work comes to rest on the committed objects and entries
 * instead, and clashes where those have other values.
 */
public final class SavedWork {
  /** The objects and keys that a saved edit was the last to change. */
  private final Map<Long, Write> objects = new HashMap<>();

  private final Changes keys = new Changes();

  /** Also has those that a kept edit has written since. */
  private final PageMasks everWritten = new PageMasks();

  private final Set<Long> sums = new HashSet<>();
  private final Set<Long> serials = new HashSet<>();

  public void addSaved(RecordedEdit edit) {
    serials.add(edit.serial);
    sums.addAll(edit.added.keySet());
    for (Write write : edit.objects.writes()) {
      objects.put(write.id(), write);
      everWritten.add(write.id());
    }
    edit.indexes.forEach((index, use) -> keys.of(index).putAll(use.changed()));
  }

  /**
   * A saved edit's changes are no news to the display, as after the session's own save. An object
   * that has another value by now stays news, since the copy itself may have stored that. So does
   * one in which the edit kept a change that nobody has seen.
   */
  public static void countAsShown(
      RecordedEdit saved, EditLog log, View present, ShownVersions objects, ShownEntries entries) {
    long savedAt = present.version(saved.evidence.seal());
    for (long id : saved.written()) {
      if (objects.of(id).isPresent()
          && (objects.hasShown(id, saved.versionReplaced(id)) || !log.objects.isUnasked(id))) {
        long version = Rebase.read(present, id, Evidences.digest(saved.value(id))).version();
        if (version != EditRevision.STALE) {
          objects.onSaved(id, saved.reads.contains(id) ? saved.versionReplaced(id) : 0, version);
        } else if (!isSavedOver(saved, id, log)) {
          objects.putGiven(id, savedAt, savedAt);
        }
      }
    }

    saved.indexes.forEach(
        (index, use) ->
            use.changed()
                .forEach(
                    (key, id) -> {
                      if (entries.of(index, key) != null) {
                        entries.put(index, EntryRead.of(key, id), savedAt);
                      }
                    }));
  }

  /** Whether the copy has also saved a later edit that writes the object. */
  private static boolean isSavedOver(RecordedEdit saved, long id, EditLog log) {
    UnsavedObjects.State each = log.objects.latest(id);
    for (; each != null && each.edit() > saved.serial; each = each.previous()) {
      if (log.find(each.edit()) instanceof RecordedEdit later && later.isSavedByCopy()) {
        return true;
      }
    }
    return false;
  }

  public void addKept(RecordedEdit edit) {
    edit.objects.writes().forEach(write -> objects.remove(write.id()));
    edit.indexes.forEach((index, use) -> use.changed().keySet().forEach(keys.of(index)::remove));
  }

  /** Returns the edit as it is without the saved ones so far. */
  public RecordedEdit revise(RecordedEdit kept, View present) {
    EditRevision edit = new EditRevision(kept);
    edit.restsOn.removeIf(serials::contains);
    PageMasks committed = new PageMasks();
    for (long id : edit.readUnsaved.toArray()) {
      if (objects.get(id) instanceof Write saved) {
        committed.add(id);
        restOn(edit, saved, present);
      } else if (everWritten.contains(id)
          && kept.origin != Step.Origin.RESOLVED
          && !mayBeStale(edit, id)) {
        edit.reads.remove(id); // The kept edit that wrote it first has that read.
      }
    }
    edit.readUnsaved = edit.readUnsaved.without(committed.toSet());
    // Its version and digest of a sum are from before the additions, which its total included.
    edit.sumsRead.keySet().stream()
        .filter(sums::contains)
        .forEach(sum -> edit.reads.put(sum, new Read(EditRevision.STALE, Evidences.UNKNOWN)));
    edit.indexes.replaceAll(this::withSavedEntries);
    edit.newestRead = present.commitNumber();
    return edit.toEdit();
  }

  /** Whether its write may come from before a colleague's change that the saved work took in. */
  private static boolean mayBeStale(EditRevision edit, long id) {
    return edit.writes.get(id) instanceof Written own && own.madeFrom() != RecordedEdit.REPLACED;
  }

  private static void restOn(EditRevision edit, Write saved, View present) {
    long id = saved.id();
    byte[] value = saved.kind() == Write.Kind.DELETE ? null : saved.value();
    Written own = edit.writes.get(id);
    boolean readsTotal = edit.sumsRead.containsKey(id);
    if (own == null && !readsTotal && (IndexNodes.isNode(value) || IndexNodes.isOfSum(value))) {
      return; // It used entries or made additions, which do not rest on the object's bytes.
    }
    Read read = Rebase.read(present, id, readsTotal ? Evidences.UNKNOWN : Evidences.digest(value));
    boolean mayBeStale = mayBeStale(edit, id);
    edit.reads.put(id, mayBeStale ? new Read(EditRevision.STALE, Evidences.UNKNOWN) : read);
    if (own != null) {
      long madeFrom = mayBeStale ? RecordedEdit.NO_BASE : RecordedEdit.REPLACED;
      edit.writes.put(id, new Written(own.write(), read.version(), madeFrom));
      edit.bases.putIfAbsent(id, value == null ? saved : new Write(id, Write.Kind.PUT, value));
    }
  }

  /** An entry that is known was read from the database, or from a later edit than these. */
  private long entryRead(IndexId index, Object key, long recorded) {
    return recorded == EntryRead.UNKNOWN ? keys.of(index).getOrDefault(key, recorded) : recorded;
  }

  private IndexUse withSavedEntries(IndexId index, IndexUse use) {
    NavigableMap<Object, Long> looked = new TreeMap<>(use.looked());
    looked.replaceAll((key, id) -> entryRead(index, key, id));
    List<EntryRead> scanned = new ArrayList<>();
    for (EntryRead read : use.scanned()) {
      Node then = read.found();
      Node.Builder found = new Node.Builder(0, then.size());
      for (int i = 0; i < then.size(); i++) {
        long id = entryRead(index, then.key(i), then.id(i));
        if (id != Entry.NONE) {
          found.add(then.key(i), id);
        }
      }
      scanned.add(new EntryRead(read.range(), found.build()));
    }
    return new IndexUse(looked, scanned, use.unseen(), use.changed(), use.leaves());
  }
}
