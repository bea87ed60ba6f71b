/** Backup files, and taking and restoring them. */
@NullMarked
package dev.keelson.cli.backup;

import org.jspecify.annotations.NullMarked;
