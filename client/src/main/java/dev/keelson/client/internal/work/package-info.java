/** The stored form of an editing session, and its two homes: a file, and the database. */
@NullMarked
package dev.keelson.client.internal.work;

import org.jspecify.annotations.NullMarked;
