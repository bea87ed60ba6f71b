package dev.keelson.examples;

import java.util.List;

/** A pipe, and every cell that it occupies. */
record Pipe(String number, List<Cell> route) {}
