package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Admin;
import dev.keelson.protocol.Limits;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * No page of ids is handed out twice, even if the only disk is rolled back in between. Each history
 * takes more than a million pages, which makes the overlap certain.
 */
final class IdRepeatsAfterRollback {
  private static final int PAGES = Limits.ALLOCATION_PAGES;

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.init("a", List.of("127.0.0.1:" + Rig.freePort()), "--shards=1");
          Rig.cell(cluster.start().connect(), "before");
          cluster.must("$K local stop && cp -a a/node-1/data kept");
          Set<Long> lost = takePages(cluster.start());
          cluster.must("$K local stop && rm -r a/node-1/data && mv kept a/node-1/data");
          Set<Long> again = takePages(cluster.start());
          again.retainAll(lost);
          Rig.expect(again.isEmpty(), "no page is handed out again", again.size() + " pages");
        });
  }

  private static Set<Long> takePages(Cluster cluster) throws Exception {
    Set<Long> pages = new HashSet<>();
    try (Admin admin = Admin.connect(cluster.via(1))) {
      while (pages.size() <= 1 << 20) {
        long first = admin.allocate(PAGES);
        for (int i = 0; i < PAGES; i++) {
          pages.add(first + i);
        }
      }
    }
    return pages;
  }
}
