package dev.keelson.server.history;

import dev.keelson.protocol.*;
import dev.keelson.server.host.*;
import dev.keelson.server.node.disk.StoreOnDisk;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.support.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/**
 * What a version costs a real store, and a page that is not in the page cache. Compile it against
 * the server's classes and test classes. Arguments: an empty folder, objects, their bytes, versions
 * in a checkpoint, checkpoints, and the share of writes that go to the busiest hundredth.
 */
public class StoreCosts {
  static StoreOnDisk disk;
  static History history;
  static long number;

  public static void main(String[] args) throws Exception {
    int objects = Integer.parseInt(args[1]);
    int length = Integer.parseInt(args[2]);
    int versions = Integer.parseInt(args[3]);
    int checkpoints = Integer.parseInt(args[4]);
    double busyShare = Double.parseDouble(args[5]);
    disk = new StoreOnDisk(Path.of(args[0]), new DiskReads(), 256 << 20);
    disk.setShare(1L << 38);
    ManualHost host = new ManualHost();
    host.history = disk.history();
    host.storedBytes = disk.store()::bytes;
    CoreContext context = host.context(Tuning.forHeap(1 << 30));
    history = new History(context, disk.snapshot(), HistoryImage.EMPTY);
    history.startShard(0, 0, 0);
    history.startShard(CommitLog.SHARD, 0, 0);
    Retention retention = new Retention(context, history);
    FileMerger merger = new FileMerger(context, history);
    SplittableRandom random = new SplittableRandom(1);
    byte[] value = new byte[length];
    long first = Ids.of(2, 0);
    for (int i = 0; i < objects; i++) {
      random.nextBytes(value);
      history.add(first + i, i % 1000 == 0 ? ++number : number, false, value);
      if (i % 200_000 == 199_999 || i == objects - 1) {
        checkpoint();
        number++;
      }
    }
    long horizon = number;
    long[] nanos = new long[3];
    long merged = disk.counter("store_merged_bytes");
    long stored = disk.counter("store_checkpointed_bytes");
    for (int round = 0; round < checkpoints; round++) {
      for (int i = 0; i < versions; i += 4) {
        int among = random.nextDouble() < busyShare ? objects / 100 : objects;
        long page = Ids.page(first + random.nextInt(among));
        number++;
        for (int j = 0, slot = random.nextInt(64); j < 4; j++, slot = (slot + 7) % 64) {
          random.nextBytes(value);
          history.add(Ids.of(page, slot), number, false, value);
        }
      }
      long start = cpu();
      checkpoint();
      nanos[0] += cpu() - start;
      host.now += 6_000_000;
      retention.collect(new Pins(horizon, new long[0], () -> new long[0], new long[0]), true);
      start = cpu();
      merger.tick();
      nanos[1] += cpu() - start;
      start = cpu();
      while (disk.store().tryToMerge(() -> new Space(0, 1L << 40, 1L << 40))) {}
      nanos[2] += cpu() - start;
    }
    double all = (double) versions * checkpoints;
    System.out.printf(
        "ns a version: checkpoint %.0f, directories %.0f, merges %.0f; bytes: tables %.0f, merges %.0f; runs %d%n",
        nanos[0] / all,
        nanos[1] / all,
        nanos[2] / all,
        (disk.counter("store_checkpointed_bytes") - stored) / all,
        (disk.counter("store_merged_bytes") - merged) / all,
        disk.gauge("store_runs"));

    StoredObjects present = disk.snapshot();
    long[] micros = new long[600];
    for (int i = 0; i < micros.length; i++) {
      if (i % 100 == 0) {
        String forget = "for f in $0/store/*; do dd if=$f iflag=nocache count=0 status=none; done";
        new ProcessBuilder("sh", "-c", forget, args[0]).inheritIO().start().waitFor();
      }
      PageSource page = new PageSource(Ids.page(first + random.nextInt(objects)), List.of(), present);
      long start = System.nanoTime();
      int found = page.read(-1, number, 0, 1 << 20, new PageSource.Budget(1 << 30)).size();
      micros[i] = (System.nanoTime() - start) / 1000;
      if (found == 0) {
        throw new AssertionError();
      }
    }
    Arrays.sort(micros);
    System.out.printf("a cold page, µs: median %d, p90 %d%n", micros[300], micros[540]);
    disk.close();
  }

  static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static void checkpoint() throws Exception {
    History.Cut cut = history.cut(Map.of(0, number, CommitLog.SHARD, number));
    disk.store(
        new Checkpoint(
            () -> Codec.of(HistoryImage.class).encode(cut.save()),
            List.of(),
            visitor -> cut.forEachNewest(shard -> shard == 0, visitor)));
    cut.onStored(disk.snapshot());
  }
}
