package dev.keelson.cli.transfer;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import java.util.Set;

/**
 * Keeps an admin's command from presenting a half-restored database as a state that it once had.
 */
public final class UnfinishedRestore {
  private UnfinishedRestore() {}

  /** Throws if a restore is under way, or was interrupted. */
  public static void refuse(Database database) {
    refuseAmong(database.read(view -> ((BaseView) view).allRoots().keySet()));
  }

  /** Throws if this is one of the commits in the middle of a restore. */
  static void refuse(View view) {
    refuseAmong(view.roots().keySet());
  }

  private static void refuseAmong(Set<String> roots) {
    if (roots.contains(ReservedRoots.UNFINISHED_RESTORE)
        || roots.stream().anyMatch(Roots::isHidden)) {
      throw new CommandException(
          "This database is only partly restored, so objects are missing. Finish the restore first.");
    }
  }
}
