/** The write-ahead log: segments, group commit and recovery. */
@NullMarked
package dev.keelson.server.node.disk.wal;

import org.jspecify.annotations.NullMarked;
