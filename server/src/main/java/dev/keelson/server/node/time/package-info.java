/** Waiting on the real clock. */
@NullMarked
package dev.keelson.server.node.time;

import org.jspecify.annotations.NullMarked;
