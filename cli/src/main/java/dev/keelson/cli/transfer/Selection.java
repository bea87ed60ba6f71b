package dev.keelson.cli.transfer;

import org.jspecify.annotations.Nullable;

/**
 * Which objects to export.
 *
 * @param root only those that this root leads to, unless null
 * @param type only those of this stored type, unless null
 */
public record Selection(@Nullable String root, @Nullable String type) {
  public static final Selection ALL = new Selection(null, null);
}
