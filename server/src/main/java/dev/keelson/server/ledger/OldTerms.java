package dev.keelson.server.ledger;

import dev.keelson.server.limits.SequencerLimits;
import java.util.ArrayDeque;
import java.util.List;

/**
 * What the ledger keeps of the epochs that have left its list: one entry for each leader's term.
 *
 * <p>A term's first epoch is random, and those that its clock begins count up from there. So they
 * share their high bits, the term's <i>mark</i>. A history forks only where a term begins, so the
 * mark and the term's last number tell whether a commit lies in this history (I10).
 */
public final class OldTerms {
  /** A count that runs past these bits just gives the term a second mark. */
  private static final int COUNTING_BITS = 16;

  /** The last commit number of the forgotten epochs with this mark. */
  public record Term(long mark, long lastNumber) {}

  /** Oldest first. */
  private final ArrayDeque<Term> terms;

  OldTerms(List<Term> image) {
    terms = new ArrayDeque<>(image);
  }

  /** Takes in the oldest epoch of the ledger's list. */
  void add(long epoch, long lastNumber) {
    if (terms.peekLast() instanceof Term last && last.mark == markOf(epoch)) {
      terms.removeLast();
    }
    terms.add(new Term(markOf(epoch), lastNumber));
    if (terms.size() > SequencerLimits.MAX_OLD_TERMS) {
      terms.removeFirst();
    }
  }

  boolean include(long epoch, long number) {
    return terms.stream().anyMatch(term -> term.mark == markOf(epoch) && number <= term.lastNumber);
  }

  List<Term> image() {
    return List.copyOf(terms);
  }

  private static long markOf(long epoch) {
    return epoch >>> COUNTING_BITS;
  }
}
