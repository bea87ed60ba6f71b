package dev.keelson.bench.run;

import java.io.PrintWriter;

/** What a run has to show. */
public interface Figures {
  /** Whether every check passed. If not, there are no figures. */
  boolean isCorrect();

  void print(PrintWriter out);

  String json();
}
