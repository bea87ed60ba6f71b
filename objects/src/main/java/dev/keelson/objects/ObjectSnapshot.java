package dev.keelson.objects;

import dev.keelson.client.Snapshot;

/** A snapshot of the whole database that the servers keep until it is closed, for long reports. */
public final class ObjectSnapshot extends ObjectView implements AutoCloseable {
  private final Snapshot snapshot;

  ObjectSnapshot(Snapshot snapshot) {
    super(snapshot);
    this.snapshot = snapshot;
  }

  @Override
  public Snapshot raw() {
    return snapshot;
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
