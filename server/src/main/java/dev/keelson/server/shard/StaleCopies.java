package dev.keelson.server.shard;

import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.ShardsImage.ReplicaImage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The shards that were rebuilt elsewhere while this node was away. Their objects stay in the store
 * for a while, so that one which balancing moves back needs only its changes.
 *
 * <p>Nothing reads them meanwhile. Checkpoints list them as abandoned, so a restart drops them.
 */
final class StaleCopies {
  private final CoreContext context;
  private final Map<Integer, ReplicaImage> images = new TreeMap<>();
  private long lastUseMicros;

  StaleCopies(CoreContext context) {
    this.context = context;
  }

  List<Integer> shards() {
    return List.copyOf(images.keySet());
  }

  void keep(ReplicaImage image) {
    images.put(image.shard(), image);
    lastUseMicros = context.now();
  }

  /** What a new replica of the shard starts from: its stale copy, or else nothing. */
  ReplicaImage take(int shard) {
    ReplicaImage image = images.remove(shard);
    if (image == null) {
      return new ReplicaImage(shard, 0, 0, 0);
    }
    lastUseMicros = context.now();
    return image;
  }

  /** Gives all of them up once none has been wanted for a while, or their space is. */
  List<Integer> expire(boolean lacksSpace) {
    if (images.isEmpty()
        || !(lacksSpace
            || context.host().diskSpace().isShort()
            || context.now() - lastUseMicros > context.tuning().deadNodeMicros())) {
      return List.of();
    }
    List<Integer> expired = shards();
    images.clear();
    return expired;
  }
}
