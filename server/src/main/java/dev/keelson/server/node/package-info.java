/** A real node: the sockets, threads and files around the logic. Start at {@code Node}. */
@NullMarked
package dev.keelson.server.node;

import org.jspecify.annotations.NullMarked;
