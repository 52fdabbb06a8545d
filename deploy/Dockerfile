# Build from an unpacked release archive, and add the application in a derived image:
#   docker build -f deploy/Dockerfile -t tenure:0.3.0 .
#   FROM tenure:0.3.0
#   COPY target/app.jar /app/app.jar
FROM eclipse-temurin:25-jre

# Only a TypeScript application starts it.
COPY --from=node:22-slim /usr/local/bin/node /usr/local/bin/node
COPY bin /opt/tenure/bin
COPY lib /opt/tenure/lib
COPY app /opt/tenure/app
RUN groupadd --gid 10001 tenure \
    && useradd --uid 10001 --gid tenure --no-create-home tenure \
    && install -d -o tenure -g tenure /var/lib/tenure \
    && install -D -m 644 /opt/tenure/app/whiteboard.jar /app/app.jar \
    && /opt/tenure/bin/tenure aot-cache

# The peer port listens on all interfaces, so TENURE_ADVERTISE has to be set.
ENV TENURE_APP=/app/app.jar \
    TENURE_DATA_DIR=/var/lib/tenure \
    TENURE_LISTEN=0.0.0.0:7010 \
    TENURE_PEER_LISTEN=0.0.0.0:7011 \
    TENURE_LOG_FORMAT=json
USER 10001:10001
VOLUME /var/lib/tenure
EXPOSE 7010 7011 7012
ENTRYPOINT ["/opt/tenure/bin/tenure"]
CMD ["node"]
