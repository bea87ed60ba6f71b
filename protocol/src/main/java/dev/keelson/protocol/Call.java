package dev.keelson.protocol;

/**
 * A request, with a positive number that its {@link Answer} repeats. A {@link Request.Await} has 0.
 */
public record Call(long id, Request request) {}
