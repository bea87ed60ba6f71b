package dev.keelson.server.core;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Since;
import dev.keelson.protocol.StoredCodec;
import dev.keelson.server.history.HistoryImage;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.ShardsImage;
import java.util.List;

/** What a checkpoint holds beside the objects. The data folder's format version covers it. */
public record NodeImage(LogSnapshot log, ShardsImage shards) {
  /** A checkpoint's state. */
  public record WithHistory(NodeImage node, @Since(FormatVersion.V0_2) HistoryImage history) {
    public static final StoredCodec<WithHistory> CODEC =
        StoredCodec.of(WithHistory.class, FormatVersion.V0_4);
  }

  byte[] encodeWith(HistoryImage history, FormatVersion version) {
    return WithHistory.CODEC.encode(new WithHistory(this, history), version, new Output());
  }

  static WithHistory decode(byte[] state) {
    if (!StoredCodec.isMarked(state, 0, state.length)) {
      // Each format without a mark only added to the end of the one before.
      for (FormatVersion version : List.of(FormatVersion.V0_1, FormatVersion.V0_2)) {
        Input in = Input.ofOwn(state, 0, state.length);
        WithHistory start = WithHistory.CODEC.at(version).read(in);
        if (in.remaining() == 0) {
          return start;
        }
      }
    }
    return WithHistory.CODEC.decode(state);
  }
}
