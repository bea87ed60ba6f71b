package dev.keelson.cli.backup;

import java.util.List;

/** What a whole backup file holds, apart from the objects themselves. */
public record Contents(Preamble preamble, Section.End end) {
  public Section.Header header() {
    return preamble.header();
  }

  public List<String> revoked() {
    return preamble.revoked();
  }
}
