/**
 * What only the leader of the log does: validate, order, grant reservations and place shards.
 *
 * <p>Leases and expiries run on the <i>log's clock</i>, which counts the time for which leaders
 * have led. Only the dates of commits use the time of day.
 *
 * <p>A shard's replicas are in different zones where there are enough. Only three nodes vote if
 * five would give one zone a majority. From six nodes up, each shard stays within a <i>cell</i> of
 * about six nodes, and a cell's shards are mixed over its nodes to even out the load.
 */
@NullMarked
package dev.keelson.server.sequencer;

import org.jspecify.annotations.NullMarked;
