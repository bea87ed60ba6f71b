/** Read-ahead: guesses what will be read next, fetches it, and keeps score of the guesses. */
@NullMarked
package dev.keelson.client.internal.ahead;

import org.jspecify.annotations.NullMarked;
