/** A site node's sockets, files and threads. */
@NullMarked
package dev.keelson.site.host;

import org.jspecify.annotations.NullMarked;
