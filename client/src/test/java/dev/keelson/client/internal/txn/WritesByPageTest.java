package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesByPageTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 5000})
  void itAnswersAsASortedMapDoes(int pages) {
    SplittableRandom random = new SplittableRandom(pages);
    WritesByPage writes = new WritesByPage();
    Map<Long, Write> model = new TreeMap<>();
    for (int step = 0; step < 2000; step++) {
      long id = Ids.of(1_000_003L * random.nextInt(pages), random.nextInt(Ids.SLOTS));
      assertThat(writes.get(id)).isSameAs(model.get(id));
      assertThat(writes.ids().contains(id)).isEqualTo(model.containsKey(id));
      Write write = new Write(id, Write.Kind.PUT, new byte[] {(byte) step});
      writes.put(write);
      model.put(id, write);
    }

    assertThat(writes.size()).isEqualTo(model.size());
    assertThat(writes.inOrder()).containsExactlyElementsOf(model.values());
  }
}
