/** What nodes send to each other and write to their logs. */
@NullMarked
package dev.keelson.server.wire;

import org.jspecify.annotations.NullMarked;
