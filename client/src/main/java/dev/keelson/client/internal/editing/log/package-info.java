/**
 * An editing session's data: its recorded edits, what they have made of each object and key, and
 * what was shown.
 */
@NullMarked
package dev.keelson.client.internal.editing.log;

import org.jspecify.annotations.NullMarked;
