package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The log of an index has the commits that changed any of its nodes. */
class LogOfAnIndexTest {
  record Pipe() {}

  /** Collects the lines, and ends the command once it is closed. */
  private static final class Lines extends Writer {
    final BlockingQueue<String> printed = new LinkedBlockingQueue<>();
    private final StringBuilder line = new StringBuilder();
    private volatile boolean isClosed;

    @Override
    public void write(char[] text, int from, int length) {
      line.append(text, from, length);
      if (line.indexOf("\n") >= 0) {
        printed.add(line.toString());
        line.setLength(0);
      }
    }

    @Override
    public void flush() throws IOException {
      if (isClosed) {
        throw new IOException("Closed");
      }
    }

    @Override
    public void close() {
      isClosed = true;
    }

    void assertNextIs(long commit) throws InterruptedException {
      assertThat(printed.poll(1, TimeUnit.MINUTES)).startsWith("{\"commit\":" + commit + ",");
    }
  }

  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson db = Keelson.of(database.connect());
  final Index<Integer, Pipe> pipes = db.update(tx -> tx.createIndex(Integer.class, Pipe.class));

  @Test
  void itListsAndFollowsChangesOfLeavesAlsoOfNewOnes() throws InterruptedException {
    put(0, 200);
    long earlier = put(7, 8);
    String cluster = "--cluster=" + database.addresses().getFirst();
    String[] arguments = {"log", "" + pipes.id(), "-n1", "--follow", "--json", cluster};
    Lines lines = new Lines();
    var log =
        Main.commandLine()
            .setOut(new PrintWriter(lines))
            .setErr(new PrintWriter(Writer.nullWriter()));
    Thread command = Thread.ofPlatform().start(() -> log.execute(arguments));
    try (lines) {
      lines.assertNextIs(earlier);
      lines.assertNextIs(put(150, 151));
      db.write(tx -> tx.create(new Pipe()));
      lines.assertNextIs(put(200, 5000));
      lines.assertNextIs(put(4000, 4001));
    }
    command.join();
  }

  private long put(int from, int to) {
    return db.write(
        tx -> IntStream.range(from, to).forEach(key -> pipes.put(tx, key, tx.create(new Pipe()))));
  }
}
