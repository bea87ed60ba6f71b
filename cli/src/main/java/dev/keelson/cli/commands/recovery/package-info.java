/** The commands that back up, restore, promote and salvage a database. */
@NullMarked
package dev.keelson.cli.commands.recovery;

import org.jspecify.annotations.NullMarked;
