package dev.keelson.client.internal;

import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.undo.Undo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An object that an undo in parts has still to put back. */
final class PendingObject {
  // What a write, and the leaf that a key goes into, are reckoned to add to a transaction.
  private static final int WRITE_BYTES = 256;
  static final int KEY_BYTES = 4096;

  final long id;
  final byte @Nullable [] fingerprint;
  final long table;

  /** Those that must not be put back later than this one. */
  final List<PendingObject> needs = new ArrayList<>();

  // The same, if they fit into one part where that takes it. Either an entry leads to both, or a
  // reference would dangle.
  final List<PendingObject> byEntry = new ArrayList<>();
  final List<PendingObject> byReference = new ArrayList<>();

  long[] laterReferences;
  boolean wasCreated;
  boolean isChange;
  long earlierBytes;
  long weight;
  int part;

  PendingObject(long id, byte @Nullable [] later) {
    this.id = id;
    fingerprint = Undo.fingerprint(id, later);
    table = Membership.tableOf(later);
    weight = WRITE_BYTES + ChangeList.lengthOf(later);
    laterReferences = referencesIn(later);
  }

  int turn() {
    return wasCreated ? 2 : fingerprint != null ? 1 : 0;
  }

  List<PendingObject> predecessors() {
    return Stream.of(needs, byEntry, byReference).flatMap(List::stream).toList();
  }

  static long[] referencesIn(byte @Nullable [] value) {
    return StoredForms.ifInstalled().isEmpty()
        ? new long[0]
        : Arrays.stream(RevertReferences.in(value)).distinct().toArray();
  }

  static long weightOf(List<PendingObject> group) {
    return group.stream().mapToLong(object -> object.weight).sum();
  }
}
