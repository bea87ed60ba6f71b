/** The threads that run a node's agents, and the rule by which they let work gather. */
@NullMarked
package dev.keelson.server.node.loop;

import org.jspecify.annotations.NullMarked;
