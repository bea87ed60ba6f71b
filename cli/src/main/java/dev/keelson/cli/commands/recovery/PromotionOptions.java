package dev.keelson.cli.commands.recovery;

import picocli.CommandLine.Option;

/** What the operator declares about the original, to {@code promote} or {@code restore}. */
final class PromotionOptions {
  @Option(
      names = "--unreached-are-gone",
      description =
          "Your word that no node of the original that cannot be reached runs, or ever will.")
  boolean unreachedAreGone;

  @Option(
      names = "--abandon-later-commits",
      description =
          "Retire the original even though it has commits or baselines that the backup lacks.")
  boolean abandonLaterCommits;
}
