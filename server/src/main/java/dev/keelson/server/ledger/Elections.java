package dev.keelson.server.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * The last terms that have entries in a log. A term in which only the election was committed leaves
 * no epoch, and a salvage must tell its leader's log from one that has forked.
 */
public final class Elections {
  private static final int MAX_TERMS = 256;

  /** A term is idle if it has no data. */
  public record Term(long number, boolean isIdle) {}

  /** What is known of a term. */
  public enum Finding {
    IDLE,
    NOT_IDLE,
    /** It is from before those that are remembered. */
    UNKNOWN
  }

  /** Oldest first, with none missing between. */
  private final List<Term> terms;

  public Elections(List<Term> image) {
    terms = new ArrayList<>(image);
  }

  /** Takes the log's next entry. */
  public void add(long term, boolean isData) {
    if (terms.isEmpty() || terms.getLast().number != term) {
      terms.add(new Term(term, !isData));
      if (terms.size() > MAX_TERMS) {
        terms.removeFirst();
      }
    } else if (isData && terms.getLast().isIdle) {
      terms.set(terms.size() - 1, new Term(term, false));
    }
  }

  public Finding find(long term) {
    if (terms.isEmpty() || term < terms.getFirst().number) {
      return Finding.UNKNOWN;
    }
    return terms.contains(new Term(term, true)) ? Finding.IDLE : Finding.NOT_IDLE;
  }

  List<Term> image() {
    return List.copyOf(terms);
  }
}
