/** Editing sessions in files and alternatives, whose processes are killed again and again. */
@NullMarked
package dev.keelson.torture.lasting;

import org.jspecify.annotations.NullMarked;
