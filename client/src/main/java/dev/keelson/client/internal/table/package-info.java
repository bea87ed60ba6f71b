/** Tables, whose indexes every commit maintains. Start at {@code Upkeep}. */
@NullMarked
package dev.keelson.client.internal.table;

import org.jspecify.annotations.NullMarked;
