package dev.keelson.server.host;

/**
 * That a database has committed at least this many changes of its voters. A host keeps it apart
 * from the data folder, so that it outlives that folder's loss or rollback.
 */
public record VoterNote(long identity, long changes) {
  public static final VoterNote NONE = new VoterNote(0, 0);
}
