/**
 * The gateway: one session for each connected workstation. All of its state is soft, and a session
 * is never resumed.
 */
@NullMarked
package dev.keelson.server.gateway;

import org.jspecify.annotations.NullMarked;
