/** A gateway's sessions: what each one caches, and the changes that it has yet to be told of. */
@NullMarked
package dev.keelson.server.gateway.session;

import org.jspecify.annotations.NullMarked;
