/**
 * The floor of the main job: its messages, bytes, probes and fsyncs, and nothing else. It is a
 * yardstick and no database. Nothing conflicts, fails or is checked.
 */
@NullMarked
package dev.keelson.bench.floor;

import org.jspecify.annotations.NullMarked;
