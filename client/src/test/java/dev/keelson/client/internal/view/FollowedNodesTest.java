package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An index whose root is Y, and whose leaves are all replaced by new ones, a page for each. */
class FollowedNodesTest extends LaptopTest {
  private static final int LEAVES = 50;

  private long[] leaves = {};
  private long nextPage = 1000;

  @Test
  void nodesThatOneRunCouldNotFetchAreFetchedByTheNext() {
    try (Database db = laptopWithIndex()) {
      replaceLeaves();
      cluster.always(Request.Fetch.class, unanswered -> true);
      increment(db, X);
    }
    cluster.clearRules();
    Database db = connect();
    ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline(), leaves));
  }

  @Test
  void deletedNodesLeaveTheCacheAndItsFile() {
    long bytes;
    try (Database db = laptopWithIndex()) {
      bytes = db.stats().cachedBytes();
      for (int round = 0; round < 30; round++) {
        replaceLeaves();
        increment(db, X);
        ScriptedCluster.awaitTrue(() -> showsThePresent(db.offline(), leaves));
      }
    }
    assertThat(connect().stats().cachedBytes()).isLessThan(5 * bytes);
  }

  @Test
  void whatIsNotedOfBranchesThatOpenViewsCanStillReadCountsAsCached() {
    int views = 20;
    long[] children = LongStream.range(Ids.of(5000, 0), Ids.of(5000, 0) + 200).toArray();
    cluster.commit(Map.of(Y, node(1, children)));
    Database db = connect();
    List<Snapshot> open = new ArrayList<>();
    for (int i = 0; i < views; i++) {
      open.add(db.snapshot());
      open.getLast().get(Y);
      Arrays.setAll(children, at -> children[at] + 200);
      cluster.commit(Map.of(Y, node(1, children)));
      read(db, X);
    }
    // A map's entry, a boxed id and a list for each child take more than this.
    long noted = 90L * views * children.length;
    assertThat(db.stats().cachedBytes()).isGreaterThan(noted);
    open.forEach(Snapshot::close);
    passTimeUntil(() -> db.stats().cachedBytes() < noted);
  }

  private Database laptopWithIndex() {
    replaceLeaves();
    Database db = connect();
    db.read(view -> view.getMany(X, Y));
    db.read(view -> view.getMany(leaves));
    increment(db, X);
    return db;
  }

  private Database connect() {
    return cluster.connect(options().withCacheBytes(2 << 20));
  }

  private void replaceLeaves() {
    Map<Long, byte[]> values = new HashMap<>();
    Arrays.stream(leaves).forEach(id -> values.put(id, null));
    leaves = LongStream.generate(() -> Ids.of(nextPage++, 0)).limit(LEAVES).toArray();
    Arrays.stream(leaves).forEach(id -> values.put(id, node(0)));
    values.put(Y, node(1, leaves));
    cluster.commit(values);
  }

  private static byte[] node(int height, long... children) {
    byte[] head =
        "\331KE\203\1\150Index<S>\243\146height%c\144refs\230%c"
            .formatted(height, children.length)
            .getBytes(StandardCharsets.ISO_8859_1);
    byte[] tag = "\330\47\33".getBytes(StandardCharsets.ISO_8859_1);
    ByteBuffer node =
        ByteBuffer.allocate(head.length + children.length * (tag.length + Long.BYTES));
    node.put(head);
    Arrays.stream(children).forEach(id -> node.put(tag).putLong(id));
    return node.array();
  }
}
