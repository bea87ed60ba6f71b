package dev.keelson.client.internal.draft;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.index.Structures;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.NamedRoots;
import dev.keelson.client.internal.view.OverlayView;
import java.util.function.BooleanSupplier;

/**
 * One attempt of a nested read in an edit that could not move to the present. Like the edit itself,
 * it reads indexes by entry and roots by name.
 */
final class ReadApart extends OverlayView implements Structures.Holder, TableReader.Holder {
  /** The objects that the body has read. */
  final PageMasks objects = new PageMasks();

  /** Those that it has read other than for a query to decide whether they are in its result. */
  final PageMasks seen = new PageMasks();

  final Attempt attempt;
  private final BooleanSupplier readsCandidate;
  private final Draft.Sources committed;

  ReadApart(Attempt attempt, Draft.Host host, BooleanSupplier readsCandidate) {
    super(attempt, id -> null);
    this.attempt = attempt;
    this.readsCandidate = readsCandidate;
    BaseView nodes =
        new OverlayView(attempt, id -> null) {
          @Override
          protected void locateBelow(long id, Need need) {
            super.locateBelow(id, need);
            if (!at.exists() && isObject(id)) {
              objects.add(id); // The body is told that the index is gone.
              seen.add(id);
            }
          }
        };
    committed = host.committed(this, nodes);
  }

  @Override
  protected void locateBelow(long id, Need need) {
    super.locateBelow(id, need);
    objects.add(id);
    if (!readsCandidate.getAsBoolean()) {
      seen.add(id);
    }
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
