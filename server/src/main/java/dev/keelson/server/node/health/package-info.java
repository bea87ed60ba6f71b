/** Asks every node how it is, and says what the answers amount to. */
@NullMarked
package dev.keelson.server.node.health;

import org.jspecify.annotations.NullMarked;
