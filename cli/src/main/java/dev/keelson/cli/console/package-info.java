/** What commands print and wait for: tables, progress, errors and the standard streams. */
@NullMarked
package dev.keelson.cli.console;

import org.jspecify.annotations.NullMarked;
