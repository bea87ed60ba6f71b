package dev.keelson.bench.load;

/** Counts one transaction's reruns in which the deck plan was all that had changed. */
final class PlanLosses {
  private int runs;
  private int count;
  private long planSum;
  private long otherSum;

  void clear() {
    runs = 0;
    count = 0;
  }

  /** Takes the versions that a run has read. Versions only rise, so equal sums mean no change. */
  void onRun(int[] versions, int planPositions, int positions) {
    long plans = 0;
    long others = 0;
    for (int i = 0; i < positions; i++) {
      if (i < planPositions) {
        plans += versions[i];
      } else {
        others += versions[i];
      }
    }
    count += runs++ > 0 && plans != planSum && others == otherSum ? 1 : 0;
    planSum = plans;
    otherSum = others;
  }

  boolean readPlan() {
    return runs > 0;
  }

  int count() {
    return count;
  }
}
