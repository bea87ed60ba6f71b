/** What the peers share: the client cache that a skilled team would build in front of them. */
@NullMarked
package dev.keelson.peers;

import org.jspecify.annotations.NullMarked;
