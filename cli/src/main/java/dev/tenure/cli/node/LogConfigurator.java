package dev.tenure.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import dev.tenure.node.config.NodeOptions.LogFormat;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Sends the log to standard error. Logback finds this class as a service, and parses no XML. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  private static final String PROJECT_LOGGER = "dev.tenure";
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

  private static final ScopedValue<Boolean> IS_MUTED = ScopedValue.newInstance();

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    for (String library : new String[] {"io.netty", "org.apache.hc", "software.amazon.awssdk"}) {
      loggerContext.getLogger(library).setLevel(Level.WARN);
    }
    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.INFO);
    var console = new ConsoleAppender<ILoggingEvent>();
    console.setTarget("System.err");
    replaceAppender(loggerContext, new LogLayout(LogFormat.TEXT, ""), console);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Also sends {@code System.Logger}, {@code java.util.logging} and what handlers print to the log.
   * The result must run before the process exits; it waits for the queued output.
   */
  static Runnable configureNode(LogFormat format, org.slf4j.event.Level level, String nodeName) {
    var loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
    loggerContext.getLogger(PROJECT_LOGGER).setLevel(Level.convertAnSLF4JLevel(level));
    QueuedOutput output = QueuedOutput.startWriter(System.out, LogConfigurator::logDroppedOutput);
    QueuedOutput errorOutput =
        QueuedOutput.startWriter(System.err, LogConfigurator::logDroppedOutput);
    System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
    System.setErr(new PrintStream(errorOutput, true, StandardCharsets.UTF_8));

    // A ConsoleAppender would follow System.err to its replacement.
    var appender =
        new OutputStreamAppender<ILoggingEvent>() {
          @Override
          public void start() {
            setOutputStream(System.err);
            super.start();
          }
        };
    replaceAppender(loggerContext, new LogLayout(format, nodeName), appender);
    ApplicationOutput.captureStandardStreams();
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    return () -> {
      output.waitUntilWritten(EXIT_TIMEOUT);
      errorOutput.waitUntilWritten(EXIT_TIMEOUT);
    };
  }

  /** Runs {@code task} on this thread, and discards what it logs. */
  static void runMuted(Runnable task) {
    ScopedValue.where(IS_MUTED, true).run(task);
  }

  private static void logDroppedOutput(long byteCount) {
    LoggerFactory.getLogger(LogConfigurator.class)
        .warn("output was dropped, because its reader is too slow: byteCount={}", byteCount);
  }

  private static void replaceAppender(
      LoggerContext loggerContext, LogLayout layout, OutputStreamAppender<ILoggingEvent> appender) {
    var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
    encoder.setContext(loggerContext);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(layout);
    encoder.start();

    appender.setContext(loggerContext);

    appender.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return IS_MUTED.isBound() ? FilterReply.DENY : FilterReply.NEUTRAL;
          }
        });
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
