/** Queries of tables, and their way through a spreadsheet and back. */
@NullMarked
package dev.keelson.cli.tables;

import org.jspecify.annotations.NullMarked;
