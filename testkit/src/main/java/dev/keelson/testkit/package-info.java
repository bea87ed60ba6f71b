/** A throw-away in-process database for tests. */
@NullMarked
package dev.keelson.testkit;

import org.jspecify.annotations.NullMarked;
