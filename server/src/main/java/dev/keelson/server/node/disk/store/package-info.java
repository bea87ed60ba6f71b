/** The log-structured merge store of checkpointed objects. Start at {@link ObjectStore}. */
@NullMarked
package dev.keelson.server.node.disk.store;

import org.jspecify.annotations.NullMarked;
