<configuration>
  <appender name="trace" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>            %-10level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="DEBUG">
    <appender-ref ref="trace"/>
  </root>
</configuration>
