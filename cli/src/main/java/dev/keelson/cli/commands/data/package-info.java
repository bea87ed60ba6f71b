/** The commands on objects, claims and the history, with import and export. */
@NullMarked
package dev.keelson.cli.commands.data;

import org.jspecify.annotations.NullMarked;
