/**
 * A commit's way through its gateway: admission, staging at the replicas, and the sequencer's
 * decision. It knows the rest of the gateway only as {@link
 * dev.keelson.server.gateway.commit.Writer} and {@link dev.keelson.server.gateway.commit.LogView}.
 */
@NullMarked
package dev.keelson.server.gateway.commit;

import org.jspecify.annotations.NullMarked;
