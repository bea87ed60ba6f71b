package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Wire;
import dev.keelson.server.core.NodeImage;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.FeedCodec;
import dev.keelson.server.shard.HistoryImage;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Layouts follow from declarations, so an innocent edit can change one. Each version's are on file.
 * A batch and the feed's image are both sent and stored, so they belong to both versions.
 */
class LayoutsTest {
  @Test
  void messagesChangeOnlyWithTheProtocolVersion() throws IOException {
    assertPinned(
        "protocol-" + Wire.VERSION,
        Hello.class,
        Call.class,
        Answer.class,
        PeerMessage.class,
        Batch.class,
        Feed.Image.class);
  }

  @Test
  void storedRecordsChangeOnlyWithTheDataFoldersFormat() throws IOException {
    assertPinned(
        "data-folder-" + DataFolder.FORMAT,
        WalRecord.class,
        CheckpointRecord.class,
        CheckpointRecord.Directory.class,
        CheckpointRecord.Format3.class,
        FeedCodec.Format3.class,
        FeedCodec.Format4.class,
        NodeImage.class,
        HistoryImage.class,
        CommitRecord.class,
        Batch.class,
        Feed.Image.class);
  }

  private static void assertPinned(String version, Class<?>... types) throws IOException {
    StringBuilder layouts = new StringBuilder();
    for (Class<?> type : types) {
      String casePerLine = Codec.of(type).layout().replaceAll(", (?=\\d+=)", ",\n  ");
      layouts.append(type.getName().substring(type.getPackageName().length() + 1));
      layouts.append("\n  ").append(casePerLine).append('\n');
    }
    Path found = Files.writeString(Path.of("target", version + ".txt"), layouts);
    Path pinned = Path.of("src/test/resources/layouts").resolve(found.getFileName());
    assertThat(pinned)
        .as("If a layout must change, raise its version and copy %s beside %s", found, pinned)
        .hasSameTextualContentAs(found);
  }
}
