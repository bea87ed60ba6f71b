/** Records what clients send and get while nodes fail, and holds that against the promises. */
@NullMarked
package dev.keelson.audit;

import org.jspecify.annotations.NullMarked;
