package dev.keelson.server.core;

import dev.keelson.protocol.Codec;
import dev.keelson.server.shard.ShardsImage;
import dev.keelson.server.wire.LogSnapshot;

/** What a checkpoint holds beside the objects. The data folder's format version covers it. */
public record NodeImage(LogSnapshot log, ShardsImage shards) {
  public static final Codec<NodeImage> CODEC = Codec.of(NodeImage.class);
}
