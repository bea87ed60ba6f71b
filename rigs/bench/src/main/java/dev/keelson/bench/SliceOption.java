package dev.keelson.bench;

import dev.keelson.bench.run.Slice;
import picocli.CommandLine.Option;

/** Which of many machines this is. */
final class SliceOption {
  @Option(
      names = "--slice",
      paramLabel = "I/N",
      description = "This machine's share, from 0. Default: 0/1.")
  Slice slice = Slice.WHOLE;
}
