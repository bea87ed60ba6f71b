package dev.keelson.peers.postgres;

import dev.keelson.peers.CacheSnapshot;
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

  boolean refresh(CacheSnapshot snapshot) throws SQLException {
    refresh(snapshot, refresh, List.of());
    return true;
  }

  /** Returns false if something that the snapshot read has changed. */
  boolean commit(CacheSnapshot snapshot) throws SQLException {
    return commit(snapshot, commit);
  }

  /** Takes the locks before it reads, and so cannot conflict. */
  boolean updateLocked(CacheSnapshot snapshot, Runnable body, IntPredicate writes)
      throws SQLException {
    refresh(snapshot, beginLocked, List.of(snapshot.numbers(), writing(snapshot, writes)));
    body.run();
    return commit(snapshot, commitLocked);
  }

  void close() {
    try {
      connection.close();
    } catch (SQLException alreadyBroken) {
      // Nothing is left to release.
    }
  }

  private static void refresh(
      CacheSnapshot snapshot, PreparedStatement statement, List<Object> locks) throws SQLException {
    int[] ids = snapshot.numbers();
    int[] versions = snapshot.versions();
    List<Object> parameters = new ArrayList<>(locks);
    parameters.addAll(List.of(ids, versions));
    // With locks, the results of BEGIN and of locking come first.
    try (ResultSet rows = query(statement, locks.isEmpty() ? 0 : 2, parameters)) {
      while (rows.next()) {
        snapshot.fetched(rows.getInt(1), rows.getInt(2), rows.getShort(3), rows.getBytes(4));
      }
    }
  }

  private static boolean commit(CacheSnapshot snapshot, PreparedStatement statement)
      throws SQLException {
    int[] assemblies = new int[snapshot.writes().size()];
    short[] slots = new short[assemblies.length];
    int next = 0;
    for (long object : snapshot.writes().keySet()) {
      assemblies[next] = snapshot.graph().assemblyOf(object);
      slots[next++] = (short) snapshot.graph().slotOf(object);
    }
    byte[][] values = snapshot.writes().values().toArray(byte[][]::new);
    boolean[] writing = writing(snapshot, snapshot::writesTo);
    List<Object> parameters =
        List.of(
            snapshot.numbers(),
            snapshot.versions(),
            snapshot.masks(),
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
        snapshot.committed(raised[0], raised[1]);
      }
      return true;
    }
  }

  private static boolean[] writing(CacheSnapshot snapshot, IntPredicate writes) {
    boolean[] writing = new boolean[snapshot.numbers().length];
    for (int i = 0; i < writing.length; i++) {
      writing[i] = writes.test(snapshot.numbers()[i]);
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
