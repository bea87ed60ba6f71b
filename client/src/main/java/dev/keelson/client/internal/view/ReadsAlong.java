package dev.keelson.client.internal.view;

import dev.keelson.client.View;
import dev.keelson.client.Watch;
import java.util.List;
import java.util.function.Consumer;

/** A watch's listener that needs other objects too. It is called by one thread at a time. */
public interface ReadsAlong extends Consumer<List<Watch.Change>> {
  /** Reads them at the snapshot of the next changes. If that fails, the watch tries again. */
  void readAlong(View view, List<Watch.Change> changes);
}
