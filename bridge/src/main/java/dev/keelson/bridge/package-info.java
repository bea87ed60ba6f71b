/** Serves the client library to another process, as docs/develop/bridge.md specifies. */
@NullMarked
package dev.keelson.bridge;

import org.jspecify.annotations.NullMarked;
