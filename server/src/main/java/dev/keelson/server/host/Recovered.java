package dev.keelson.server.host;

import dev.keelson.server.wire.WalRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a node finds on its disk when it starts.
 *
 * @param state that of the last checkpoint, or null if there was none
 * @param objects the store as of that checkpoint
 * @param log the records appended since that checkpoint's cut, in order, all durable
 */
public record Recovered(byte @Nullable [] state, StoredObjects objects, Iterable<WalRecord> log) {}
