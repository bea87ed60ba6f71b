package dev.keelson.cli.backup;

/** What a whole backup file holds, apart from the objects themselves. */
public record Contents(Section.Header header, Section.End end) {}
