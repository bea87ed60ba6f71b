package dev.keelson.server.wire;

import dev.keelson.protocol.Codec;
import java.util.List;

/**
 * The commands of one log entry.
 *
 * @param timeMillis the log's own clock, which leaders advance and which stands still without one
 */
public record Batch(long timeMillis, List<Command> commands) {
  public static final Codec<Batch> CODEC = Codec.of(Batch.class);
}
