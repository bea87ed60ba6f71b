/** Serves the client library to another process, as bridge/README.md specifies. */
@NullMarked
package dev.keelson.bridge;

import org.jspecify.annotations.NullMarked;
