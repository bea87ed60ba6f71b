package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ReadFailedException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out whom a damaged block harms. If the present shows it, its page needs a repair, which
 * stores the page again and so hides the block. From then on, or if the block was hidden already,
 * each old snapshot that shows it is damaged for good, and the history has to replace it.
 *
 * <p>For any thread. The synchronized methods may wait for the disk, and the others never wait.
 */
final class DamagedPages {
  private record ShardAt(int shard, long sequence) {
    boolean isIn(StoreSnapshot snapshot) {
      return snapshot.sequenceOf(shard) == sequence;
    }
  }

  private final Manifest manifest;
  private final Snapshots snapshots;

  /** The pages whose damage the present may still show. */
  private final Set<Long> inPresent = new HashSet<>();

  private final NavigableSet<Long> toRepair = new ConcurrentSkipListSet<>();
  private final Set<ShardAt> damagedSnapshots = ConcurrentHashMap.newKeySet();

  DamagedPages(Manifest manifest, Snapshots snapshots) {
    this.manifest = manifest;
    this.snapshots = snapshots;
  }

  /** A {@link Table} has noted a damaged block of this page. */
  synchronized void add(long page) {
    if (!passToSnapshots(page)) {
      inPresent.add(page);
      toRepair.add(page);
    }
  }

  /** The present has advanced, and may hide some damage now. */
  synchronized void onCheckpoint() {
    inPresent.removeIf(this::passToSnapshots);
    List<StoreSnapshot> live = snapshots.all();
    damagedSnapshots.removeIf(damaged -> live.stream().noneMatch(damaged::isIn));
  }

  List<Long> takeForRepair() {
    return Stream.generate(toRepair::pollFirst).takeWhile(Objects::nonNull).toList();
  }

  Set<Integer> shardsOf(StoreSnapshot snapshot) {
    return damagedSnapshots.isEmpty()
        ? Set.of()
        : damagedSnapshots.stream()
            .filter(damaged -> damaged.isIn(snapshot))
            .map(ShardAt::shard)
            .collect(Collectors.toSet());
  }

  /** Notes the snapshots that show a page's damage, or returns false if the present may show it. */
  private boolean passToSnapshots(long page) {
    int shard = Ids.shardOfPage(page);
    try {
      if (showsDamage(snapshots.present(), page)) {
        return false;
      }
      for (StoreSnapshot snapshot : snapshots.all()) {
        if (showsDamage(snapshot.sequenceOf(shard), page)) {
          damagedSnapshots.add(new ShardAt(shard, snapshot.sequenceOf(shard)));
        }
      }
      return true;
    } catch (UncheckedIOException | ReadFailedException indexUnread) {
      return false; // A needless repair does no harm, and its checkpoint brings another look.
    }
  }

  private boolean showsDamage(long sequence, long page) {
    return Overlay.showsDamage(
        manifest.runsToRead(Run.extentOf(Ids.of(page, 0)), sequence, _ -> true), page);
  }
}
