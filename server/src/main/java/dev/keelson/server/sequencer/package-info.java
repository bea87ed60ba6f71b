/** What only the leader of the log does: validate, order, grant reservations and place shards. */
@NullMarked
package dev.keelson.server.sequencer;

import org.jspecify.annotations.NullMarked;
