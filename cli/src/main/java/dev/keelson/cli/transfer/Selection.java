package dev.keelson.cli.transfer;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which objects to export.
 *
 * @param root only those that this root leads to, unless null
 * @param type only those of this stored type, unless null
 * @param commit as that left them, unless null
 * @param withoutAlternatives those whose edits a full export leaves out
 * @param followedAreas those that references from other areas are followed into
 */
public record Selection(
    @Nullable String root,
    @Nullable String type,
    @Nullable Long commit,
    Set<String> withoutAlternatives,
    Set<String> followedAreas) {
  public static final Selection ALL = new Selection(null, null, null);

  public Selection(@Nullable String root, @Nullable String type, @Nullable Long commit) {
    this(root, type, commit, Set.of(), Set.of());
  }

  Snapshot open(Database database) {
    return commit == null ? database.snapshot() : database.history().asOf(commit);
  }
}
