package dev.keelson.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import dev.keelson.cli.console.EscapingWriter;
import java.nio.charset.Charset;
import org.slf4j.LoggerFactory;

/** Logs to standard error. Logback finds this class as a service. */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String PATTERN = "%d{yyyy-MM-dd_HH:mm:ss.SSSXXX} %level %logger{0} - %msg%n";
  private static final String CONSOLE = "console";

  /** Its last fifth is kept for warnings and errors. */
  private static final int QUEUED_MESSAGES = 4096;

  private static final int DRAIN_MILLIS = 2000;

  @Override
  public ExecutionStatus configure(LoggerContext logs) {
    PatternLayoutEncoder encoder =
        new PatternLayoutEncoder() {
          @Override
          public byte[] encode(ILoggingEvent event) {
            return EscapingWriter.escape(getLayout().doLayout(event))
                .getBytes(Charset.defaultCharset());
          }
        };
    encoder.setContext(logs);
    encoder.setPattern(PATTERN);
    encoder.start();
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(logs);
    console.setName(CONSOLE);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();
    Logger root = logs.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.INFO);
    root.addAppender(console);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * From now on no thread waits for standard error: messages go through a bounded queue, and are
   * dropped while that is full.
   *
   * @return ends the logging, and gives what is queued two seconds to get out
   */
  static Runnable queue() {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(root.getLoggerContext());
    queue.setQueueSize(QUEUED_MESSAGES);
    queue.setNeverBlock(true);
    queue.setMaxFlushTime(DRAIN_MILLIS);
    queue.addAppender(root.getAppender(CONSOLE));
    queue.start();
    root.addAppender(queue);
    root.detachAppender(CONSOLE);
    return queue::stop;
  }
}
