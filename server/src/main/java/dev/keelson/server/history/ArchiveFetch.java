package dev.keelson.server.history;

import dev.keelson.server.wire.PeerMessage;
import java.util.Arrays;
import java.util.function.Consumer;

/** Makes one {@link Archive}, on the last checkpoint. A compaction asks this node's own replica. */
final class ArchiveFetch extends Fetch {
  /** A compaction may take this fraction of what a full disk has left. */
  private static final int RESERVE_PARTS = 4;

  private final long[] numbers;

  /** Whether it replaces an archive that has versions for a pin which has ended. */
  private final boolean freesRoom;

  ArchiveFetch(Setting setting, Want.Pinned pinned, long neededBytes, Consumer<End> then) {
    super(setting, pinned, neededBytes, then);
    numbers = pinned.numbers().toLongArray();
    Pins pins = setting.pins().get();
    freesRoom =
        pinned.isCompaction() && shard.archives.stream().anyMatch(each -> each.isOutdatedBy(pins));
  }

  @Override
  void begin() {
    long base = setting.history().checkpointed(shard.shard);
    shard.nextBase = base;
    copy(
        (id, number) -> new PeerMessage.Replaced(numbers, base, id, number),
        () -> finish(files -> shard.archives.add(new Archive(numbers, base, files))),
        this::abandonAsGone);
  }

  @Override
  boolean isWanted(Pins pins) {
    return Arrays.stream(numbers).anyMatch(pins::has);
  }

  /** Or dropping a baseline could not make room. */
  @Override
  boolean mayUseReserve() {
    return super.mayUseReserve()
        || (freesRoom
            && bytes() < setting.context().host().diskSpace().workingBytes() / RESERVE_PARTS);
  }
}
