/** A node's one port, and its connections to clients and to other nodes. */
@NullMarked
package dev.keelson.server.node.net;

import org.jspecify.annotations.NullMarked;
