package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdSetTest {
  @Test
  void behavesAsASortedSet(@TempDir Path folder) throws IOException {
    Random random = new Random(1);
    Set<Long> model = new TreeSet<>();
    try (Scratch scratch = new Scratch(folder)) {
      IdSet ids = new IdSet(scratch);
      for (int i = 0; i < 50_000; i++) {
        long id = Ids.firstOf(4000 * random.nextInt(3)) + random.nextInt(100_000);
        assertThat(ids.contains(id)).isEqualTo(model.contains(id));
        assertThat(ids.add(id)).isEqualTo(model.add(id));
      }
      List<Long> visited = new ArrayList<>();
      ids.forEach(visited::add);
      assertThat(visited).isEqualTo(List.copyOf(model));
    }
  }
}
