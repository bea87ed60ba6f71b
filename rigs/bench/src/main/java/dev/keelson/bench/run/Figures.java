package dev.keelson.bench.run;

import java.io.PrintWriter;

/** What a run has to show. */
public interface Figures {
  /** Whether every check passed. If not, there are no figures. */
  boolean isCorrect();

  void print(PrintWriter out);

  /** Prints where the time went, if that is known. */
  default void printHops(PrintWriter out) {}

  /** Prints what matters most, in a few dense lines. */
  default void printBrief(PrintWriter out) {
    print(out);
  }

  String json();
}
