/** Flow control by credits, which both the host and the agents use. It depends on neither. */
@NullMarked
package dev.keelson.server.flow;

import org.jspecify.annotations.NullMarked;
