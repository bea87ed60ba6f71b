/** What the parts of a node's logic share: time, messages, the log's durability and counters. */
@NullMarked
package dev.keelson.server.support;

import org.jspecify.annotations.NullMarked;
