/** The workstation library: transactions on a cache that outlives them. */
@NullMarked
package dev.keelson.client;

import org.jspecify.annotations.NullMarked;
