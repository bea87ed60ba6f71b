/**
 * What the log, the store and the history share: reading, durable file operations, pacing and free
 * space.
 */
@NullMarked
package dev.keelson.server.node.disk.io;

import org.jspecify.annotations.NullMarked;
