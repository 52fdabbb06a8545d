package dev.tenure.cli.script;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a section {@code env.NAME} of a TypeScript project's Wrangler configuration. */
public final class EnvironmentOption {
  @Option(
      names = "--env",
      paramLabel = "NAME",
      description =
          "An environment of the Wrangler configuration. Default: $CLOUDFLARE_ENV, or the top level.")
  @Nullable String name;
}
