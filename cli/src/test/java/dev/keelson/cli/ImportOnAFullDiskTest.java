package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class ImportOnAFullDiskTest {
  @TempDir Path folder;

  @Test
  void itDeletesWhatItStored() throws IOException {
    Path file = folder.resolve("large.jsonl");
    Random random = new Random(1);
    byte[] bytes = new byte[4000];
    try (var out = Files.newBufferedWriter(file)) {
      for (int id = 0; id < 30_000; id++) {
        random.nextBytes(bytes);
        out.write(
            "{\"id\":%d,\"bytes\":\"%s\"}\n"
                .formatted(id, Base64.getEncoder().encodeToString(bytes)));
      }
    }
    try (LocalCluster cluster =
            Clusters.started(
                folder.resolve("cluster"), Clusters.small(1).withDiskLimitBytes(60_000_000));
        Database db = Database.connect(cluster.clientOptions())) {
      Run.keelson("import", file, "--timeout=15s", "--cluster=" + cluster.address(1))
          .failsWith("out of disk space");
      List<Long> left = new ArrayList<>();
      db.write(tx -> tx.delete(tx.create(new byte[0])));
      try (Snapshot snapshot = db.snapshot()) {
        snapshot.scan((id, _) -> left.add(id));
        assertThat(snapshot.roots()).isEmpty();
      }
      assertThat(left).isEmpty();
    }
  }
}
