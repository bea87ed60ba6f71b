/** Import and export of object graphs as JSON Lines. The manual describes the format. */
@NullMarked
package dev.keelson.cli.transfer;

import org.jspecify.annotations.NullMarked;
