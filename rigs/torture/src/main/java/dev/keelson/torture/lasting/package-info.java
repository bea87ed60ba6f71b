/** Work that spans many commits: sessions in files, alternatives, builds of indexes and copies. */
@NullMarked
package dev.keelson.torture.lasting;

import org.jspecify.annotations.NullMarked;
