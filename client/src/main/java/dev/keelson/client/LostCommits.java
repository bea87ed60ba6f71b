package dev.keelson.client;

/**
 * Commits that were acknowledged, and that a take-over by the second site has lost.
 *
 * @param lastKept the database went on from this commit. All of the client's own after it are lost
 * @param lastLost the last of those
 */
public record LostCommits(long lastKept, long lastLost) {}
