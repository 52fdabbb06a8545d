package dev.tenure.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import dev.tenure.node.config.NodeOptions.LogFormat;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;

/** Sends the log to standard error. Logback finds this class as a service, and parses no XML. */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  private static final String PROJECT_LOGGER = "dev.tenure";

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    for (String library : new String[] {"io.netty", "org.apache.hc", "software.amazon.awssdk"}) {
      loggerContext.getLogger(library).setLevel(Level.WARN);
    }
    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.INFO);
    replaceAppender(loggerContext, new LogLayout(LogFormat.TEXT, ""));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  static void configureNode(LogFormat format, org.slf4j.event.Level level, String nodeName) {
    var loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
    loggerContext.getLogger(PROJECT_LOGGER).setLevel(Level.convertAnSLF4JLevel(level));
    replaceAppender(loggerContext, new LogLayout(format, nodeName));
  }

  private static void replaceAppender(LoggerContext loggerContext, LogLayout layout) {
    var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
    encoder.setContext(loggerContext);
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(layout);
    encoder.start();
    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
