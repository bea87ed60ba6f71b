package dev.keelson.server.host;

import java.util.List;

/**
 * Whom a node asks about revocations that will never reach its own log.
 *
 * @param peers its own database, while it has no leader or leads without its second site, since a
 *     revoked node is sent nothing
 * @param originals the databases that it came from, while it is a rehearsal
 */
public record RevocationSources(Source peers, Source originals) {
  public static final RevocationSources NONE = new RevocationSources(Source.NONE, Source.NONE);

  /** Only a node of these databases, or of one that has replaced them, answers at the addresses. */
  public record Source(List<Long> databases, List<String> addresses) {
    public static final Source NONE = new Source(List.of(), List.of());
  }
}
