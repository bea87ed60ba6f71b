/** Asks a cluster for its health, as a client. */
@NullMarked
package dev.keelson.cli.health;

import org.jspecify.annotations.NullMarked;
