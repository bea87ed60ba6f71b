package dev.keelson.client.internal.table;

import dev.keelson.client.View;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.view.BaseView;

/**
 * Which stored ids a tool may follow unasked. A group can store any id in its area, and nothing
 * records who stored one, so an id there proves nothing about an object elsewhere.
 */
public final class AreaBounds {
  private AreaBounds() {}

  /** Whether the holder is in no area, or in the target's. */
  static boolean isWithin(View view, long holder, long target) {
    String from = BaseView.areaOf(view, holder);
    return from.isEmpty() || from.equals(BaseView.areaOf(view, target));
  }

  /** Whether the reference shows nothing that its writer could not have read. */
  public static boolean isSafe(View view, long holder, long target) {
    return isWithin(view, holder, target) || BaseView.mayEveryoneRead(view, target);
  }

  /**
   * Whether to believe a table's entry. A member elsewhere must name the table itself, unless
   * reading it would be denied anyway.
   */
  public static boolean isMember(View view, long table, long entry) {
    return isWithin(view, table, entry)
        || !BaseView.mayRead(view, entry)
        || Membership.tableOf(view.get(entry)) == table;
  }
}
