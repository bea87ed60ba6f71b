package dev.keelson.server.guards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a gateway keeps is bounded by bytes. Its budget for values is 1 MiB here. */
class GatewayMemoryTest {
  private final Cluster cluster = new Cluster();
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"4, 600000, 40", "1, 600000, 40", "4, 20000, 900"})
  void idleHoldersKeepNoMoreDifferencesAliveThanTheBudgetAllows(int holders, int size, int saves) {
    List<Client> idle = Stream.generate(() -> cluster.connect(3)).limit(holders).toList();
    idle.forEach(Client::readPage);
    Client author = cluster.connect(2);
    byte[] drawing = new byte[size];
    random.nextBytes(drawing);
    long last = 0;
    for (int save = 0; save < saves; save++) {
      byte[] part = new byte[size / 3];
      random.nextBytes(part);
      System.arraycopy(part, 0, drawing, 0, part.length);
      last = author.commit(new Write(cluster.a, Write.Kind.PUT, drawing.clone()));
      cluster.run(2);
      cluster.forgetSent();
    }
    cluster.run(10);

    assertThat(Retained.byGatewayOf(cluster, 3)).isLessThan(3 << 20);
    for (Client holder : idle) {
      holder.ask(Request.Sync.PLAIN);
      assertThat(holder.changes.getLast().number()).isEqualTo(last);
    }
  }
}
