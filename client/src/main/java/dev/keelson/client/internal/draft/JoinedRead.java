package dev.keelson.client.internal.draft;

import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.txn.NestedRead;
import dev.keelson.client.internal.view.NamedRoots;

/**
 * A nested read in an edit. It reads indexes by entry and roots by name, as the edit itself does.
 */
final class JoinedRead extends NestedRead implements Structures.Holder, TableReader.Holder {
  private final Draft.Sources committed;

  JoinedRead(Draft edit) {
    super(edit);
    committed = edit.sourcesOf(this);
  }

  @Override
  public Structures structures() {
    return committed.structures();
  }

  @Override
  public TableReader tables() {
    return committed.tables();
  }

  @Override
  protected NamedRoots rootsByName() {
    return committed.roots();
  }
}
