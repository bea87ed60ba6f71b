/**
 * Editing sessions. An edit runs in a draft and is recorded as plain data: the objects, keys and
 * ranges that it read, and what it changes. Displays lay the record over the database, and a save
 * checks and repeats it in an ordinary update.
 */
@NullMarked
package dev.keelson.client.internal.editing;

import org.jspecify.annotations.NullMarked;
