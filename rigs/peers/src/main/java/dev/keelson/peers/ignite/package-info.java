/** Apache Ignite with the peers' client cache, in optimistic serializable transactions. */
@NullMarked
package dev.keelson.peers.ignite;

import org.jspecify.annotations.NullMarked;
