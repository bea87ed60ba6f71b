package dev.keelson.torture.fault;

import java.util.Locale;

/** The faults that can be dealt. {@link Strike} carries them out. */
public enum FaultKind {
  /** A node gets kill -9. */
  KILL(Target.NODE),
  /** A node is shut down in good order. */
  RESTART(Target.NODE),
  KILL_ALL(Target.CLUSTER),
  /** A node is frozen. */
  PAUSE(Target.NODE),
  /** A node is cut off from the others, and perhaps from its clients. */
  ISOLATE(Target.NODE),
  /** The nodes are parted into two sides at random. */
  SPLIT(Target.NODE),
  /** A node can only hear, or only be heard. */
  ONE_WAY(Target.NODE),
  /** Two nodes lose each other and nobody else. */
  CUT_LINK(Target.NODE),
  /** A node's connections with the others are reset again and again, also while they are dialed. */
  RESET(Target.NODE),
  /** The same, but only those for large messages. */
  RESET_BULK(Target.NODE),
  /** The connections between workstations and a gateway are reset in that way. */
  RESET_CLIENTS(Target.NODE),
  /** A node's connections swallow their bytes for good, as behind a firewall that forgot them. */
  FORGET_LINKS(Target.NODE),
  /** Everything to and from a node is late. */
  DELAY(Target.NODE),
  /** A node's network, CPU or disk is slow, for long enough to be noticed. */
  SLOW_NETWORK(Target.NODE),
  LOSS(Target.NODE),
  SLOW_CPU(Target.NODE),
  SLOW_FSYNC(Target.NODE),
  HUNG_DISK(Target.NODE),
  /** A gateway's replies vanish. */
  DROP_REPLIES(Target.NODE),
  /** A gateway and its clients lose each other, one way or both. */
  CUT_GATEWAY(Target.NODE),
  WIPE(Target.DISK),
  /** Every node gets an empty disk in turn, each as soon as the cluster is whole. */
  REPLACE_DISKS(Target.ALONE),
  /** A node restarts from an old copy of its disk. */
  ROLL_BACK(Target.DISK),
  CORRUPT(Target.DISK),
  /** For some seconds a node cannot read its disk, perhaps as it starts. */
  READ_ERRORS(Target.NODE),
  /** One of a node's history files cannot be read, until the node has replaced it. */
  BAD_SECTOR(Target.ALONE),
  FULL_DISK(Target.NODE),
  /** A minority's disks are small and fill up. After deletions, another node is killed. */
  SMALL_DISKS(Target.ALONE),
  /** A node's time of day jumps and comes back, or the node is killed first. */
  CLOCK_STEP(Target.NODE),
  /** Every node's time of day is wrong, all by the same or each by its own amount. */
  CLOCK_SKEW(Target.CLUSTER),
  KILL_CLIENT(Target.CLIENT),
  PAUSE_CLIENT(Target.CLIENT),
  /** A client loses every node, one way or both. */
  CUT_CLIENT(Target.CLIENT),
  /** The distant office's site node gets kill -9, and perhaps loses part of its disk. */
  KILL_SITE(Target.SITE),
  PAUSE_SITE(Target.SITE),
  /** The site node loses the cluster or its workstations, one way or both. */
  CUT_SITE(Target.SITE),
  /** The distant office's whole link is narrow, and loses packets. */
  SLOW_SITE(Target.SITE),
  /** A node joins, and one is killed while shards move. */
  ADD_NODE(Target.MEMBERSHIP),
  /** A node is drained, and one is killed while shards move. */
  DRAIN_NODE(Target.MEMBERSHIP),
  /** A node is killed during a backup. */
  BACKUP(Target.NODE),
  /** The nodes are restarted with the next release in turn. Some go back, or it is finished. */
  UPGRADE(Target.ALONE);

  /** What a fault needs for itself while others overlap it. */
  enum Target {
    NODE,
    /** A node whose disk is lost, which only a minority may be at a time. */
    DISK,
    CLIENT,
    SITE,
    /** Every node that no other fault has. */
    CLUSTER,
    MEMBERSHIP,
    /** The whole episode. */
    ALONE
  }

  final Target target;

  FaultKind(Target target) {
    this.target = target;
  }

  /** Whether nodes may answer it by dropping their history. */
  boolean fillsDisks() {
    return this == FULL_DISK || this == SMALL_DISKS;
  }

  /** Whether a run with it has a distant office. */
  public boolean needsSite() {
    return target == Target.SITE;
  }

  boolean mayLoseDisk() {
    return target == Target.DISK || target == Target.MEMBERSHIP;
  }

  /** Whether it always stops a node, or cuts one off from another. */
  boolean takesNodeAway() {
    return switch (this) {
      case KILL, RESTART, KILL_ALL, PAUSE, HUNG_DISK, BACKUP, REPLACE_DISKS, SMALL_DISKS -> true;
      case ISOLATE,
          SPLIT,
          ONE_WAY,
          CUT_LINK,
          RESET,
          RESET_BULK,
          FORGET_LINKS,
          UPGRADE,
          BAD_SECTOR ->
          true;
      default -> mayLoseDisk();
    };
  }

  /** Callers are promised no error while only one fault does. */
  boolean hindersNodes() {
    return target != Target.CLIENT && target != Target.SITE && this != CLOCK_SKEW;
  }

  /** Its name on the command line and in reports. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
