package dev.keelson.protocol;

/** A request, with a positive number that its {@link Answer} repeats. */
public record Call(long id, Request request) {}
