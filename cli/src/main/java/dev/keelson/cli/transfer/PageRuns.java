package dev.keelson.cli.transfer;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The pages of an import: for each batch, the first of its run and how many follow from there. */
record PageRuns(LongList firsts, IntList counts) {
  PageRuns() {
    this(new LongArrayList(), new IntArrayList());
  }

  int size() {
    return firsts.size();
  }

  void add(long first, int count) {
    firsts.add(first);
    counts.add(count);
  }

  void addAll(PageRuns more) {
    firsts.addAll(more.firsts);
    counts.addAll(more.counts);
  }
}
