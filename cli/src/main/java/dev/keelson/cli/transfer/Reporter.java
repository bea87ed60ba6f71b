package dev.keelson.cli.transfer;

import java.util.function.Supplier;

/** Hears how a long job is getting on. It is called often, and may end the job by throwing. */
@FunctionalInterface
public interface Reporter {
  Reporter SILENT = _ -> {};

  void report(Supplier<String> status);
}
