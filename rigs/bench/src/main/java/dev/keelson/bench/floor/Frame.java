package dev.keelson.bench.floor;

import java.util.List;

/** The kinds of frame. Each is its length, its kind, a call and a number, and then a payload. */
enum Frame {
  HELLO,
  WELCOME,
  READY,
  START,
  REPORT,
  SYNC,
  REFRESH,
  FETCH,
  COMMIT,
  RESERVE,
  HOT_COMMIT,
  ANSWER,
  ASK,
  PRESENT,
  READ,
  PAGE,
  STAGE,
  STAGED,
  DECIDE,
  APPEND,
  APPENDED,
  COMMITTED,
  GRANT;

  static final List<Frame> ALL = List.of(values());
  static final int HEADER_BYTES = 4 + 1 + 8 + 4;
}
