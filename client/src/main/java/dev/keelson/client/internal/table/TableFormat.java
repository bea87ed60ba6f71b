package dev.keelson.client.internal.table;

import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;

/** The stored formats of a table's definition, and when each is written. */
public enum TableFormat {
  /** Format 1, of release 0.5.0. Indexes hold values as they are stored. */
  UNTYPED(1),
  /** Format 2. An index has the types and defaults of the record that declared it. */
  TYPED(2),
  /** Format 3, of release 0.8.0. The list of members has many trees, so loaders seldom meet. */
  SPREAD(3);

  static final String HOW_TO_UPGRADE =
      "run `keelson upgrade oldest-client 0.6` and call addIndex again";

  public final int number;

  TableFormat(int number) {
    this.number = number;
  }

  /** No client that may connect refuses a new table. */
  static TableFormat ofNewTable(View view) {
    return allClientsKnow(view, FormatVersion.V0_8) ? SPREAD : TYPED;
  }

  /** The format that a table in this one may take on. No client that may connect loses a table. */
  TableFormat upgraded(View view) {
    return this == UNTYPED && allClientsKnow(view, FormatVersion.V0_6) ? TYPED : this;
  }

  private static boolean allClientsKnow(View view, FormatVersion version) {
    return ((Tx) view).releases() instanceof NodeStatus.Releases releases
        && !releases.oldestClient().isEmpty()
        && !ReleaseNumber.parse(releases.oldestClient())
            .isBefore(ReleaseNumber.parse(version.release()));
  }
}
