package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.view.OverlayView;

/** Tells the views that read only the cache from those that can ask a node. */
public final class Offline {
  private Offline() {}

  public static boolean is(View view) {
    return view instanceof OverlayView edits
        ? is(edits.below())
        : view instanceof OfflineView || (view instanceof Draft edit && edit.isOffline());
  }
}
