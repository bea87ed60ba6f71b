/** The connection to a gateway: calls, fail-over, heartbeats, and answers applied to the cache. */
@NullMarked
package dev.keelson.client.internal.session;

import org.jspecify.annotations.NullMarked;
