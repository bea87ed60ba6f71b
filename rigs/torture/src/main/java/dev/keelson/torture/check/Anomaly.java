package dev.keelson.torture.check;

/** The ways in which a history can break a promise. */
public enum Anomaly {
  /** An acknowledged write is not part of the final state. */
  LOST_COMMIT,
  /** Two commits replaced the same version. */
  LOST_UPDATE,
  /** A write of an aborted, discarded or fenced run was seen. */
  ABORTED_READ,
  /** A value that nobody wrote to that object, or the absence of one that nobody deleted. */
  CORRUPT_READ,
  /** A run saw one write of a commit and missed another. */
  TORN_COMMIT,
  /** Committed transactions fit no serial order. */
  CYCLE,
  /** A run that did not commit saw a snapshot that never existed. */
  INCONSISTENT_VIEW,
  /** The only serial orders contradict real time. */
  STALE_READ,
  /** One commit was given two numbers, or a later version a lower one. */
  WRONG_NUMBER,
  CUT_OFF_COMMIT,
  /** Another client wrote or locked an object while it was locked. */
  LOCK_BROKEN,
  /** A lock outlived 10 seconds of its holder's silence. */
  LOCK_OUTLIVED,
  /** Another holder wrote, locked or claimed an object while it was claimed. */
  CLAIM_IGNORED,
  /** A claim was gone before anybody ended it. */
  CLAIM_LOST,
  /** A claim stood after its end, or its holder committed on it after it was broken. */
  CLAIM_OUTLIVED,
  /** History was gone that had room, or that {@code oldest} said was there. */
  HISTORY_LOST,
  /** A read of the past, or an entry in the log of commits, differs from what was committed. */
  WRONG_PAST,
  /** A commit has a time at which it was not made, or a time led to the wrong commit. */
  WRONG_TIME,
  WATCH_DISORDER,
  WATCH_MISSED,
  /** An error reached a caller with no fault to excuse it. */
  CALLER_ERROR,
  /** In a fault that callers should not notice, a client waited for longer than a call may. */
  LONG_PAUSE,
  /** A crash, a hang or a failure to recover. */
  INCIDENT
}
