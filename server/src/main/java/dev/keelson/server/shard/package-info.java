/**
 * Shard replicas. A shard has no leader: its state is a function of the feed, and all that its
 * replicas promise is to hold staged writes on a majority of disks.
 */
@NullMarked
package dev.keelson.server.shard;

import org.jspecify.annotations.NullMarked;
