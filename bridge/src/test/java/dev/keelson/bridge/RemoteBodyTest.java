package dev.keelson.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.Outcome;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.testkit.TestDatabase;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class RemoteBodyTest {
  /** The bridge could die at any moment until it has answered. */
  @Test
  void aCommitCanBeResolvedUntilItsAnswerIsSentThoughOthersCommit() throws Exception {
    var lines = java.nio.channels.Pipe.open();
    try (TestDatabase cluster = TestDatabase.start();
        Keelson db = Keelson.connect(cluster.options());
        var out = Channels.newOutputStream(lines.sink());
        var answers =
            new BufferedReader(Channels.newReader(lines.source(), StandardCharsets.UTF_8))) {
      Runnable beforeTheAnswer = () -> db.write(ObjectTransaction::createSum);
      var body =
          new RemoteBody(
              new Pipe(InputStream.nullInputStream(), out), call("update"), beforeTheAnswer);
      Thread thread = Thread.ofPlatform().start(() -> body.run(db));
      next(answers);
      body.offer(call("sumCreate"));
      next(answers);
      body.offer(call("commit"));
      String transaction = next(answers).get("sending").asText();
      long commit = next(answers).get("commit").asLong();
      thread.join();

      assertThat(db.resolve(transaction)).isEqualTo(new Outcome.Committed(commit));
    }
  }

  private static ProgramCall call(String op) {
    return ProgramCall.of(Json.object().put("id", 1).put("op", op).put("announce", true));
  }

  private static JsonNode next(BufferedReader answers) throws IOException {
    return Json.MAPPER.readTree(answers.readLine());
  }
}
