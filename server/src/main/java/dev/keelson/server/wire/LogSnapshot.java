package dev.keelson.server.wire;

import java.util.List;

/** The sequencer's state as of one log entry, which stands for the log up to there. */
public record LogSnapshot(long index, long term, List<Integer> voters, byte[] state) {}
