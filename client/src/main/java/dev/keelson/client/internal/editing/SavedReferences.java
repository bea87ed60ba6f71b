package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.txn.AddedReferences;
import dev.keelson.client.internal.txn.Tx;

/**
 * Checks at the save that the edits' references have targets. Nothing has checked those of offline
 * edits, merges and earlier releases, and a restore may have removed a target since.
 */
final class SavedReferences {
  private SavedReferences() {}

  /** The transaction has the edits' writes of objects, and has changed no entry yet. */
  static void check(EditLog log, Tx tx) {
    if (StoredForms.ifInstalled().isEmpty()) {
      return;
    }
    AddedReferences references =
        new AddedReferences(value -> TableForms.installed().references(value));
    log.objects.ids().forEach(references::onWrite);
    log.structures
        .keys()
        .forEach(
            (index, keys) ->
                keys.values().stream()
                    .filter(key -> key.id() != Entry.NONE && !log.objects.isDeleted(index.root()))
                    .forEach(key -> references.onEntry(key.id())));
    references
        .findMissing(tx)
        .ifPresent(
            id -> {
              throw refusal(log, id);
            });
  }

  private static NoSuchObjectException refusal(EditLog log, long id) {
    RecordedEdit first =
        log.edits().stream()
            .filter(edit -> UsedIds.writtenBy(edit).anyMatch(used -> used == id))
            .findFirst()
            .orElseThrow();
    return new NoSuchObjectException(
        ("Nothing was saved, and the edits are kept. \"%s\" refers to object %d, which this database"
                + " has never had. If another session has created it, save that first. Otherwise"
                + " discard this edit, or remove the reference in a further one.")
            .formatted(first.label(), id));
  }
}
