/** The transaction in which the body of a session's edit runs. It is never committed. */
@NullMarked
package dev.keelson.client.internal.draft;

import org.jspecify.annotations.NullMarked;
