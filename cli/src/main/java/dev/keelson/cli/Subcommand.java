package dev.keelson.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * A command, which returns its exit code. Results go to standard output, progress to standard
 * error.
 */
abstract class Subcommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  final PrintWriter err() {
    return spec.commandLine().getErr();
  }

  final ParameterException misuse(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Sets the exit code for when the command throws. */
  final void failWith(int exitCode) {
    spec.exitCodeOnExecutionException(exitCode);
  }

  final Progress progress() {
    return new Progress(err());
  }
}
