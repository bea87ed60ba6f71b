package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Codec;
import java.util.List;

/**
 * One record of the {@link ManifestLog}.
 *
 * @param put entries that are new, or that replace the entry with their id
 * @param removed the ids of entries that go
 */
public record ManifestEdit(List<ManifestEntry> put, long[] removed) {
  static final Codec<ManifestEdit> CODEC = Codec.of(ManifestEdit.class);
}
