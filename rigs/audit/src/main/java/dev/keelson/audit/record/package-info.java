/** What a run writes down. */
@NullMarked
package dev.keelson.audit.record;

import org.jspecify.annotations.NullMarked;
