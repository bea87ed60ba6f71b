package dev.keelson.server.core;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.server.shard.HistoryImage;
import dev.keelson.server.shard.ShardsImage;
import dev.keelson.server.wire.LogSnapshot;

/** What a checkpoint holds beside the objects. The data folder's format version covers it. */
public record NodeImage(LogSnapshot log, ShardsImage shards) {
  public static final Codec<NodeImage> CODEC = Codec.of(NodeImage.class);

  /** A checkpoint's state is this image and then, since data folder format 4, the history's. */
  byte[] encodeWith(HistoryImage history) {
    Output out = new Output();
    CODEC.write(this, out);
    HistoryImage.CODEC.write(history, out);
    return out.toArray();
  }

  /** A checkpoint's state. */
  record WithHistory(NodeImage node, HistoryImage history) {}

  static WithHistory decode(byte[] state) {
    Input in = Input.ofOwn(state, 0, state.length);
    NodeImage node = CODEC.read(in);
    return new WithHistory(
        node, in.remaining() == 0 ? HistoryImage.EMPTY : HistoryImage.decode(in));
  }
}
