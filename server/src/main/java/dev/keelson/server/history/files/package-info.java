/** The files that hold old versions, and how the past is read from them. */
@NullMarked
package dev.keelson.server.history.files;

import org.jspecify.annotations.NullMarked;
