package dev.keelson.audit.cluster;

import java.util.Locale;

/** What can strike during a run. {@link Nemesis} does it. */
public enum Fault {
  KILL(true),
  RESTART(true),
  FREEZE(true),
  ISOLATE(true),
  MUTE(true),
  DEAFEN(true),
  DROP_REPLIES(true),
  WIPE(true),
  ROLL_BACK(true),
  NEW_DISKS(true),
  WRONG_CLOCK(true),
  SPLIT(false),
  OUTAGE(false),
  KILL_ALL(false),
  REPLACE(false),
  DAMAGE_HISTORY(false),
  SMALL_DISK(false),
  FLOOD(false),
  KILL_CLIENT(true),
  FREEZE_CLIENT(true),
  CUT_CLIENT(true),
  KILL_SITE(true),
  FREEZE_SITE(true),
  CUT_SITE(true),
  CUT_OFFICE(true),
  LONGER_LINK(true),
  KILL_FAR_CLIENT(true),
  FREEZE_FAR_CLIENT(true),
  CUT_FAR_CLIENT(true),
  SWAP_RELEASE(true),
  FINISH_UPGRADE(true),
  ADD_MIRRORS(true),
  CUT_MIRRORS(true),
  SWITCH_OVER(true);

  /**
   * Whether the docs promise that a {@code read} or {@code update} with the default timeout gets no
   * error.
   */
  final boolean isMasked;

  Fault(boolean isMasked) {
    this.isMasked = isMasked;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
