package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.History;
import dev.keelson.server.history.PageSource;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a copy that a full disk can take: deletions, and versions that are smaller than those
 * held. That is how a starved {@link Replica} gets its room back. It is found in passes over the
 * shard, each of which asks for what has changed since the last one began.
 */
final class Shrinkage {
  private static final long BETWEEN_PASSES = -1;

  private final int shard;

  /** All shrinkage up to this commit number has been taken. */
  private long takenThrough;

  /** Whether the replica may have missed a write since the last pass began. */
  private boolean due;

  private long passNumber;
  private long fromId = BETWEEN_PASSES;

  Shrinkage(int shard) {
    this.shard = shard;
  }

  /** The replica may lack any write after this number. */
  void restart(long wholeThrough) {
    takenThrough = wholeThrough;
    fromId = BETWEEN_PASSES;
    due = true;
  }

  void onSkipped() {
    due = true;
  }

  /** What to ask a peer for, or null if nothing is missing. */
  @Nullable RangeAt nextRange(long applied) {
    if (fromId == BETWEEN_PASSES && due) {
      due = false;
      passNumber = applied;
      fromId = Ids.firstOf(shard);
    }
    return fromId == BETWEEN_PASSES ? null : new RangeAt(applied, fromId, takenThrough);
  }

  /** A range has been taken, up to this id or, if that is 0, to the shard's end. */
  void onRange(long nextId) {
    fromId = nextId == 0 ? BETWEEN_PASSES : nextId;
    if (nextId == 0) {
      takenThrough = passNumber;
    }
  }

  /** Those of a peer's versions that would replace a longer value. It may wait for the disk. */
  static List<Version> among(List<Version> versions, History.ReadView held) {
    return versions.stream().filter(version -> shrinks(version, held)).toList();
  }

  private static boolean shrinks(Version version, History.ReadView held) {
    try {
      // A value that is longer than asked for is withheld.
      return held
          .page(Ids.page(version.id()))
          .read(
              Ids.bit(version.id()),
              version.number(),
              0,
              version.bytes().length,
              new PageSource.Budget(Long.MAX_VALUE))
          .stream()
          .anyMatch(old -> old.kind() == Version.Kind.WITHHELD);
    } catch (DamagedBlockException e) {
      return true; // It hides the damage.
    }
  }
}
