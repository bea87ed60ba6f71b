/**
 * A node's fixed limits and timeouts, by role. Those that clients share are in {@link
 * dev.keelson.protocol.Limits}, and sizes that follow from the machine are in {@code host.Tuning}.
 * A constant that only tunes one class's algorithm stays in that class.
 */
@NullMarked
package dev.keelson.server.limits;

import org.jspecify.annotations.NullMarked;
