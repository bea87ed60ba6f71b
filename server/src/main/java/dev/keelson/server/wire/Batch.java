package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.StoredCodec;
import java.util.List;

/**
 * The commands of one log entry.
 *
 * @param timeMillis the log's own clock, which leaders advance and which stands still without one
 */
public record Batch(long timeMillis, List<Command> commands) {
  public static final StoredCodec<Batch> CODEC = StoredCodec.of(Batch.class, FormatVersion.V0_4);
}
