/** PostgreSQL with a client cache and hand-built validation. The design is in schema.sql. */
@NullMarked
package dev.keelson.peers.postgres;

import org.jspecify.annotations.NullMarked;
