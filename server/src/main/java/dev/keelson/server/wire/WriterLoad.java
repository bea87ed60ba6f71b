package dev.keelson.server.wire;

/**
 * One workstation that writes.
 *
 * @param page the middle one of the pages that it has written lately
 * @param weight its commits a second, plus one for its reads and its cache
 */
public record WriterLoad(long page, int weight) {}
