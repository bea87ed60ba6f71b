package dev.keelson.client.internal.txn;

import org.jspecify.annotations.Nullable;

/** The values beneath a transaction's writes. Each call moves the transaction's cursor. */
interface CommittedValues {
  /** Reads the value that the transaction's write of this object replaces. */
  byte @Nullable [] read(long id);

  /** The value at the snapshot. It does not join the read set. */
  byte @Nullable [] inspect(long id);

  /** Does a step that may fetch, unless this is an edit that finds no node. */
  void tryOnline(Runnable step);
}
