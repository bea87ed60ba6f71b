package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Change;
import org.jspecify.annotations.Nullable;

/** What one run wrote, or meant to write, to one object. */
final class Version {
  final long key;
  final Change change;
  final int checksum;
  final Run writer;

  /** The version that it replaced. */
  @Nullable Version previous;

  /** The committed version that replaced it. */
  @Nullable Version next;

  /** Whether it led to the state that the last audit found. */
  boolean survived;

  Version(Event.Write write, Run writer) {
    this.key = write.key();
    this.change = write.change();
    this.checksum = write.checksum();
    this.writer = writer;
  }
}
