/**
 * Tables, whose indexes every commit maintains. Start at {@code Upkeep}.
 *
 * <p>A commit reads the table's definition and the leaves that it changes, so validation orders it
 * against other writers and against the build of an index. Branches are not validated, since a
 * leaf's range changes only when the leaf is written. If only the upkeep conflicts, the body does
 * not run again.
 */
@NullMarked
package dev.keelson.client.internal.table;

import org.jspecify.annotations.NullMarked;
