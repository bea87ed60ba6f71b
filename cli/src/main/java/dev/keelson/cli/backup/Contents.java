package dev.keelson.cli.backup;

import java.util.List;

/** What a whole backup file holds, apart from the objects themselves. */
public record Contents(Section.Header header, List<String> revoked, Section.End end) {}
