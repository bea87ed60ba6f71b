package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.objects.Yard.Part;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A full cluster takes only commits that delete, so each step of a removal must be one. */
@Timeout(180)
class FullDiskTest {
  private static final long LIMIT_BYTES = 1L << 30;

  @TempDir Path folder;
  private final String address = LoopbackPorts.reserve();
  private final ClientOptions options = ClientOptions.of(address);

  @Test
  void everyWayToMakeRoomPasses() throws Exception {
    try (Node _ = start();
        Keelson db = Keelson.of(Database.connect(options))) {
      Yard yard = db.update(Yard::create);
      Ref<Yard> original = db.update(tx -> tx.create(yard));
      Table<Part> empty = db.update(tx -> tx.createTable(Part.class, Yard.TAG));
      Ref<Part> scrap = db.update(tx -> yard.add(tx, "scrap"));
      Ref<Part> edited = db.update(tx -> yard.add(tx, "edited"));
      db.write(tx -> yard.add(tx, "kept"));
      long mistake = db.write(tx -> yard.add(tx, "mistake"));
      db.raw().history().keep("approved");
      Keelson doomed = Keelson.of(CopyTest.dyingAfter(db.raw(), 5));
      assertThatThrownBy(() -> doomed.copy(original, Root.of("sister", Yard.class), Shared.NOTHING))
          .hasMessage("killed");
      fillDisk();

      db.raw().history().undo(mistake);
      db.write(tx -> tx.delete(scrap));
      try (ObjectEditingSession session = db.edit()) {
        session.write("scrap it", tx -> tx.delete(edited));
        session.save();
      }
      db.dropTable(empty);
      assertThat(db.raw().history().drop("approved")).isTrue();
      assertThat(db.discardCopy("sister")).isTrue();
      assertThat(db.dropIndex(yard.parts(), Yard.BOX)).isTrue();

      assertThat(db.unfinishedCopies()).isEmpty();
      assertThat(db.read(yard::tags)).containsExactly("kept");
      assertThat(Yard.faults(db)).isEmpty();
    }
  }

  private Node start() {
    NodeConfig config = NodeConfig.of(1, address, folder).withDiskLimitBytes(LIMIT_BYTES);
    Node.found(config, List.of(new Topology.Node(1, address, "", false)), 4, 1);
    return Node.start(config, Tuning.forHeap(64 << 20));
  }

  private void fillDisk() throws Exception {
    try (RandomAccessFile ballast = new RandomAccessFile(folder.resolve("ballast").toFile(), "rw");
        Admin admin = Admin.connect(options)) {
      ballast.setLength(2 * LIMIT_BYTES);
      while (!admin.status(address).shards().stream().allMatch(NodeStatus.Shard::noGrowth)) {
        Thread.sleep(20);
      }
    }
  }
}
