package dev.keelson.audit.load;

/** The plain objects that are there from the start, and are never deleted. */
public enum Pool {
  BIG(5, 150_000, 10),
  MID(20, 20_000, 10),
  HOT(4, 1500, 10),
  KILO(150, 3000, 10),
  SMALL(600, 100, 10),
  /** Commits change several of a page at once, which makes the page busy. */
  SWEPT(192, 150, 64),
  BLIND(6, 300, 10),
  LOCKED(4, 3000, 10),
  CLAIMED(4, 3000, 10),
  /** One for each desk, which keeps it locked. */
  DESK(Desk.values().length, 100, 10),
  COLD(3000, 400, 10);

  final int count;
  final int bytes;
  final int perPage;

  Pool(int count, int bytes, int perPage) {
    this.count = count;
    this.bytes = bytes;
    this.perPage = perPage;
  }
}
