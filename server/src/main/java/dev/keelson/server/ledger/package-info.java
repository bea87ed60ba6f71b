/** The state that every node builds from the sequencer's log. */
@NullMarked
package dev.keelson.server.ledger;

import org.jspecify.annotations.NullMarked;
