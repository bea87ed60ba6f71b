package dev.keelson.client;

/**
 * A design alternative: unsaved edits that are kept in the database under a name.
 *
 * @param writer the name of the client that last opened it for writing
 * @param lastChange the commit that last changed it
 * @param isImported whether it came with an export that could not carry its edits, such as one of
 *     release 0.5.0. Only its name is then known, and it can only be dropped.
 */
public record Alternative(
    String name, String writer, int edits, long lastChange, boolean isImported) {}
