/** An exhaustive search of the rule by which a restarted replica of the sequencer rejoins. */
@NullMarked
package dev.keelson.simulation.model;

import org.jspecify.annotations.NullMarked;
