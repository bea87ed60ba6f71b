package dev.keelson.client.internal.undo;

/** What a root or an entry led to before and after a commit, with 0 for nothing. */
public record LinkChange(Link link, long before, long after) {}
