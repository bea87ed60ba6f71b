package dev.keelson.client.internal;

import dev.keelson.client.KeelsonException;

/** The cluster no longer has the history in which a view or a request began (I10). */
final class HistoryChangedException extends KeelsonException {
  HistoryChangedException() {
    super("The database was restored or replaced, so what was read before is void. Begin again.");
  }
}
