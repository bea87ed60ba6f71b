package dev.keelson.cli.commands;

import dev.keelson.cli.console.EscapingWriter;
import dev.keelson.cli.console.Progress;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * A command, which returns its exit code. Results go to standard output, progress to standard
 * error.
 */
public abstract class Subcommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  public final PrintWriter out() {
    return escaping(spec.commandLine().getOut());
  }

  public final PrintWriter err() {
    return escaping(spec.commandLine().getErr());
  }

  /** Whatever a command prints, no user's text in it can steer the terminal. */
  private static PrintWriter escaping(PrintWriter stream) {
    return new PrintWriter(new EscapingWriter(stream), true) {
      @Override
      public boolean checkError() {
        return stream.checkError();
      }
    };
  }

  public final ParameterException misuse(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Sets the exit code for when the command throws. */
  public final void failWith(int exitCode) {
    spec.exitCodeOnExecutionException(exitCode);
  }

  public final Progress progress() {
    return new Progress(err());
  }
}
