package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.history.HistoryImage.Coverage;
import dev.keelson.server.history.HistoryImage.ShardImage;
import dev.keelson.server.history.HistoryImage.SpanImage;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.wire.ShardsImage;
import dev.keelson.server.wire.ShardsImage.ReplicaImage;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoppedShardsTest {
  private static final StoredObjects EMPTY =
      new StoredObjects() {
        @Override
        public void scan(long fromId, long toId, ObjectVisitor visitor) {}

        @Override
        public void release() {}
      };

  /** Release 0.3.0 left a shard in its spans until the copy had ended. */
  @ParameterizedTest
  @ValueSource(longs = {0, 20})
  void aShardThatWasBeingCopiedIsNotWholeInTheSpansOfThatTime(long wholeThrough) {
    var spans =
        List.of(
            new SpanImage(
                1,
                1,
                0,
                1,
                List.of(new Coverage(0, wholeThrough, 50)),
                List.of(),
                FileSet.Listing.NONE,
                0),
            new SpanImage(
                2, 2, 1, 2, List.of(new Coverage(0, 50, 60)), List.of(), FileSet.Listing.NONE, 0));
    var past = new ShardImage(0, 0, new long[0], List.of(), List.of(), false);
    HistoryStore files =
        new HistoryStore() {
          @Override
          public Found recover() {
            return new Found(Set.of(), Map.of(1L, EMPTY, 2L, EMPTY));
          }
        };
    var shards =
        new StoppedShards(
            EMPTY,
            new ShardsImage(List.of(new ReplicaImage(0, 60, wholeThrough, 0)), List.of()),
            files,
            new HistoryImage(3, 2, 60, spans, List.of(past), List.of()));

    assertThat(shards.partsOf(0)).isNotEmpty().allMatch(part -> part.through() <= wholeThrough);
  }

  /** Nothing was committed during that copy, so its gap ends where the span begins. */
  @Test
  void aSpanInWhichACopyEndedDoesNotReachBackByItsStoreSnapshot() {
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    HistoryStore files =
        new HistoryStore() {
          @Override
          public Found recover() {
            return new Found(Set.of(9L), Map.of(1L, EMPTY));
          }

          @Override
          public boolean write(long file, Consumer<Sink> contents) {
            contents.accept(written::write);
            return true;
          }

          @Override
          public boolean read(long file, long offset, byte[] into) {
            System.arraycopy(written.toByteArray(), (int) offset, into, 0, into.length);
            return true;
          }
        };
    var copied = HistoryFileWriter.write(files, 9, each -> each.visit(7, 30, new byte[1], 0, 1));
    var span =
        new SpanImage(
            1, 1, 0, 1, List.of(new Coverage(0, 50, 60)), List.of(copied), FileSet.Listing.NONE, 0);
    var past = new ShardImage(0, 0, new long[] {1, 50}, List.of(), List.of(), false);
    StoredObjects store =
        new StoredObjects() {
          @Override
          public void scan(long fromId, long toId, ObjectVisitor visitor) {
            visitor.visit(7, 30, new byte[1], 0, 1);
          }

          @Override
          public void release() {}
        };
    var shards =
        new StoppedShards(
            store,
            new ShardsImage(List.of(new ReplicaImage(0, 60, 60, 0)), List.of()),
            files,
            new HistoryImage(2, 1, 60, List.of(span), List.of(past), List.of()));

    assertThat(shards.partsOf(0)).isNotEmpty().allMatch(part -> part.from() >= 30);
  }
}
