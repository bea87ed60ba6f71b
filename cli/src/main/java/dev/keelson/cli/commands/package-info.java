/** What all commands share: their base class, and common options and arguments. */
@NullMarked
package dev.keelson.cli.commands;

import org.jspecify.annotations.NullMarked;
