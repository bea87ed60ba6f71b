package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.console.Waiting;
import dev.keelson.client.Admin;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.SessionList;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class SessionsTest {
  record PartNumbers(long next) {}

  @Test
  void thoseWhoQueueForOneObjectAreListedWithIt() throws Exception {
    try (TestDatabase cluster = TestDatabase.start();
        Admin admin = Admin.connect(cluster.options());
        var threads = Executors.newCachedThreadPool()) {
      Keelson idle = Keelson.of(cluster.connect(cluster.options().withName("idle\u001b[2J")));
      Ref<PartNumbers> counter = idle.update(tx -> tx.create(new PartNumbers(0)));
      AtomicBoolean busy = new AtomicBoolean(true);
      try {
        for (String name : List.of("ada", "ben", "cy", "di")) {
          Keelson db = Keelson.of(cluster.connect(cluster.options().withName(name)));
          threads.execute(
              () -> {
                while (busy.get()) {
                  db.write(tx -> tx.modify(counter, last -> new PartNumbers(last.next + 1)));
                }
              });
        }
        Predicate<SessionList> showsWaits =
            list ->
                list.workstations().stream()
                        .anyMatch(
                            one -> one.usage().reservationMicros() > 0 && one.usage().updates() > 0)
                    && list.contended().stream()
                        .anyMatch(one -> one.id() == counter.id() && one.waitMicros() > 0);
        assertThat(Waiting.poll(Clusters.PATIENCE, admin::sessions, showsWaits))
            .matches(showsWaits);

        String at = "--cluster=" + cluster.addresses().getFirst();
        assertThat(keelson("sessions", at, "--sort", "name").succeeds())
            .containsPattern(
                "(?s)\nada +127.0.0.1:\\d+ +" + ReleaseNumber.CURRENT + ".*\nben .*\nidle\\?\\[2J ")
            .containsPattern(counter.id() + " +PartNumbers .* (ada|ben|cy|di)");
        JsonNode found =
            new ObjectMapper()
                .readTree(keelson("sessions", at, "--json", "--find", "BEN").succeeds());
        assertThat(found.findValuesAsText("name")).containsExactly("ben");
        assertThat(found.at("/workstations/0/reruns_per_second").isNumber()).isTrue();
      } finally {
        busy.set(false);
      }
    }
  }

  @Test
  void allNodesAreAskedAndOneThatIsDownIsNamed() {
    try (TestDatabase cluster = TestDatabase.start(3)) {
      List<String> nodes = cluster.addresses();
      cluster.stopNode(1);
      Run run = keelson("sessions", "--cluster", nodes.get(0) + "," + nodes.get(1));
      run.exitsWith(3);
      assertThat(run.err()).contains(nodes.get(0));
      cluster.stopNode(3);
      assertThat(keelson("sessions", "--cluster", nodes.get(1)).err()).contains(nodes.get(2));
      keelson("sessions", "--cluster", nodes.get(0)).failsWith(nodes.get(0));
    }
  }
}
