/** The keelson command. */
@NullMarked
package dev.keelson.cli;

import org.jspecify.annotations.NullMarked;
