package dev.keelson.peers.postgres;

import dev.keelson.bench.ship.Ship;
import dev.keelson.peers.Picture;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** A connection and its statements. Outside a rerun, each is a transaction of its own. */
final class PostgresSession {
  /** In one snapshot, the objects that have changed since the given versions of the assemblies. */
  private static final String REFRESH =
      """
      select a.id, a.version, o.slot, o.data
      from assembly a
      join object o on o.assembly = a.id
        and o.slot = any (changed(a.recent, a.version - (?::int[])[array_position(?, a.id)]))
      where a.id = any (?) and a.version <> (?::int[])[array_position(?, a.id)]
      """;

  private final Connection connection;
  private final PreparedStatement refresh;
  private final PreparedStatement commit;
  private final PreparedStatement lock;

  PostgresSession(Connection connection) throws SQLException {
    this.connection = connection;
    refresh = connection.prepareStatement(REFRESH);
    lock = connection.prepareStatement("select lock_all(?, ?)");
    commit = connection.prepareStatement("select commit_writes(?, ?, ?, ?, ?, ?, ?)");
  }

  boolean refresh(Picture picture) throws SQLException {
    int[] ids = picture.numbers();
    int[] versions = picture.versions();
    try (ResultSet rows = query(refresh, versions, ids, ids, versions, ids)) {
      while (rows.next()) {
        picture.fetched(rows.getInt(1), rows.getInt(2), rows.getShort(3), rows.getBytes(4));
      }
    }
    return true;
  }

  /** Returns false if something that the picture read has changed. */
  boolean commit(Picture picture) throws SQLException {
    int count = picture.writes().size();

    int[] assemblies = new int[count];
    short[] slots = new short[count];
    int next = 0;
    for (long object : picture.writes().keySet()) {

      assemblies[next] = Ship.assemblyOf(object);
      slots[next++] = (short) Ship.slotOf(object);
    }
    byte[][] values = picture.writes().values().toArray(byte[][]::new);
    try (ResultSet rows =
        query(
            commit,
            picture.numbers(),
            picture.versions(),
            picture.masks(),
            writing(picture),
            assemblies,
            slots,
            values)) {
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

  /** Takes the locks before it reads, so that a transaction that has failed once cannot again. */
  boolean rerunLocked(Picture picture, Runnable body, Picture failed) throws SQLException {
    connection.setAutoCommit(false);
    query(lock, failed.numbers(), writing(failed)).close();
    refresh(picture);
    body.run();
    boolean committed = commit(picture);
    connection.setAutoCommit(true); // This commits.
    return committed;
  }

  void close() {
    try {
      connection.close();
    } catch (SQLException alreadyBroken) {
      // Nothing is left to release.
    }
  }

  private static boolean[] writing(Picture picture) {
    boolean[] writing = new boolean[picture.numbers().length];
    picture
        .writes()
        .keySet()
        .forEach(object -> writing[picture.indexOf(Ship.assemblyOf(object))] = true);
    return writing;
  }

  private static ResultSet query(PreparedStatement statement, Object... parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement.executeQuery();
  }
}
