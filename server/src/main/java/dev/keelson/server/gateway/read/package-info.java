/** How a gateway answers fetches, scans and reads of the history. */
@NullMarked
package dev.keelson.server.gateway.read;

import org.jspecify.annotations.NullMarked;
