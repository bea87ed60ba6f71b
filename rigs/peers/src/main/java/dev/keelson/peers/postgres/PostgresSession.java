package dev.keelson.peers.postgres;

import dev.keelson.peers.Picture;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** A connection and its statements. Each is one round trip. */
final class PostgresSession {
  /** In one snapshot, the objects that have changed since the given versions of the assemblies. */
  private static final String REFRESH =
      """
      select a.id, a.version, o.slot, o.data
      from (select ?::int[] as ids, ?::int[] as versions) known
      join assembly a on a.id = any (ids) and a.version <> versions[array_position(ids, a.id)]
      join object o on o.assembly = a.id
        and o.slot = any (changed(a.recent, a.version - versions[array_position(ids, a.id)]))
      """;

  private static final String COMMIT = "select commit_writes(?, ?, ?, ?, ?, ?, ?)";

  private static final String HEAD = "select data from object where assembly = ? and slot = 0";

  private final Connection connection;
  private final PreparedStatement head;
  private final PreparedStatement refresh;
  private final PreparedStatement commit;
  private final PreparedStatement beginLocked;
  private final PreparedStatement commitLocked;

  PostgresSession(Connection connection) throws SQLException {
    this.connection = connection;
    head = connection.prepareStatement(HEAD);
    refresh = connection.prepareStatement(REFRESH);
    commit = connection.prepareStatement(COMMIT);
    beginLocked = connection.prepareStatement("begin; select lock_all(?, ?); " + REFRESH);
    commitLocked = connection.prepareStatement(COMMIT + "; commit");
  }

  /** Empty if there is no such assembly. */
  byte[] head(int assembly) throws SQLException {
    try (ResultSet rows = query(head, 0, List.of(assembly))) {
      return rows.next() ? rows.getBytes(1) : new byte[0];
    }
  }

  boolean refresh(Picture picture) throws SQLException {
    refresh(picture, refresh, List.of());
    return true;
  }

  /** Returns false if something that the picture read has changed. */
  boolean commit(Picture picture) throws SQLException {
    return commit(picture, commit);
  }

  /** Takes the locks before it reads, and so cannot conflict. */
  boolean updateLocked(Picture picture, Runnable body, IntPredicate writes) throws SQLException {
    refresh(picture, beginLocked, List.of(picture.numbers(), writing(picture, writes)));
    body.run();
    return commit(picture, commitLocked);
  }

  void close() {
    try {
      connection.close();
    } catch (SQLException alreadyBroken) {
      // Nothing is left to release.
    }
  }

  private static void refresh(Picture picture, PreparedStatement statement, List<Object> locks)
      throws SQLException {
    int[] ids = picture.numbers();
    int[] versions = picture.versions();
    List<Object> parameters = new ArrayList<>(locks);
    parameters.addAll(List.of(ids, versions));
    // With locks, the results of BEGIN and of locking come first.
    try (ResultSet rows = query(statement, locks.isEmpty() ? 0 : 2, parameters)) {
      while (rows.next()) {
        picture.fetched(rows.getInt(1), rows.getInt(2), rows.getShort(3), rows.getBytes(4));
      }
    }
  }

  private static boolean commit(Picture picture, PreparedStatement statement) throws SQLException {
    int[] assemblies = new int[picture.writes().size()];
    short[] slots = new short[assemblies.length];
    int next = 0;
    for (long object : picture.writes().keySet()) {
      assemblies[next] = picture.graph().assemblyOf(object);
      slots[next++] = (short) picture.graph().slotOf(object);
    }
    byte[][] values = picture.writes().values().toArray(byte[][]::new);
    boolean[] writing = writing(picture, picture::writesTo);
    List<Object> parameters =
        List.of(
            picture.numbers(),
            picture.versions(),
            picture.masks(),
            writing,
            assemblies,
            slots,
            values);
    try (ResultSet rows = query(statement, 0, parameters)) {
      Array versions = rows.next() ? rows.getArray(1) : null;
      if (versions == null) {
        return false;
      }
      for (Integer[] raised : (Integer[][]) versions.getArray()) {
        picture.committed(raised[0], raised[1]);
      }
      return true;
    }
  }

  private static boolean[] writing(Picture picture, IntPredicate writes) {
    boolean[] writing = new boolean[picture.numbers().length];
    for (int i = 0; i < writing.length; i++) {
      writing[i] = writes.test(picture.numbers()[i]);
    }
    return writing;
  }

  private static ResultSet query(
      PreparedStatement statement, int resultsToSkip, List<Object> parameters) throws SQLException {
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
    statement.execute();
    for (int i = 0; i < resultsToSkip; i++) {
      statement.getMoreResults();
    }
    return statement.getResultSet();
  }
}
