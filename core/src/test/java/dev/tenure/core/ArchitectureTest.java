package dev.tenure.core;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.port.Turn;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the core deterministic: it reaches the outside only through {@code core.port}. */
class ArchitectureTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tenure.core");

  /**
   * From the top. A layer depends only on the ones after it, and on the packages without a layer.
   */
  private static final List<String> LAYERS =
      List.of("shard", "object", "session", "storage", "cluster", "log");

  @Test
  void hasNoUpwardDependency() {
    for (int index = 0; index < LAYERS.size(); index++) {
      String[] allowed =
          LAYERS.subList(0, index + 1).stream()
              .map(layer -> "dev.tenure.core." + layer + "..")
              .toArray(String[]::new);
      classes()
          .that()
          .resideInAPackage(allowed[index])
          .should()
          .onlyHaveDependentClassesThat(
              resideInAnyPackage(allowed).or(resideInAPackage("dev.tenure.core")))
          .check(CORE);
    }
  }

  @Test
  void hasNoUpwardDependencyBetweenTheStagesOfAnObject() {
    List<String> stages =
        Stream.of("host", "lifecycle", "activation", "directory", "claim", "residency")
            .map(stage -> "dev.tenure.core.object." + stage)
            .toList();
    for (int index = 1; index < stages.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(stages.get(index))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(stages.subList(0, index).toArray(String[]::new))
          .check(CORE);
    }
  }

  @Test
  void usesNoSocketsOrFiles() {
    forbidTypes(
        "java[.]net[.](?!URI|URL(En|De)coder).*|javax[.]net[.].*|io[.]netty[.].*"
            + "|software[.]amazon[.].*|java[.]nio[.](file|channels)[.].*"
            + "|java[.]io[.](File|RandomAccessFile).*|java[.]lang[.]Process.*");
  }

  @Test
  void usesNoThreadsOrLocks() {
    forbidTypes("java[.]util[.]concurrent[.](?!TimeUnit|atomic[.]).*|java[.]util[.]Timer.*");
    // A turn may ask which thread it runs on, to refuse calls from the application's threads.
    forbidAccess(
        "java[.]lang[.]Thread[.](?!currentThread|interrupted).*|.*[.]parallel(Stream)?[(].*"
            + "|.*[.](wait|sleep)[(].*");
  }

  @Test
  void usesNoSystemClock() {
    forbidAccess(
        "java[.]lang[.]System[.](nanoTime|currentTimeMillis).*|java[.]time[.].*[.]now[(].*"
            + "|java[.]time[.](Clock|InstantSource)[.]system.*|java[.]util[.]Date[.]<init>[(][)]");
  }

  @Test
  void usesNoUnseededRandomness() {
    forbidTypes("java[.]security[.]SecureRandom");
    forbidAccess(
        "java[.]util[.](Splittable)?Random[.]<init>[(][)]|java[.]util[.]UUID[.]randomUUID.*"
            + "|java[.]lang[.](Strict)?Math[.]random.*|java[.]lang[.]System[.]identityHashCode.*"
            + "|java[.]util[.]random[.]RandomGenerator[.](of|getDefault).*"
            + "|java[.]util[.]Collections[.]shuffle[(]java[.]util[.]List[)]");
  }

  @Test
  void writesToTheBucketOnlyThroughConditionalWriter() {
    noClasses()
        .that()
        .haveNameNotMatching(
            ".*[.](ConditionalWriter([$].*)?|BucketGuard[$]GuardedBucket|MeasuredBucket)")
        .should()
        .accessTargetWhere(createTargetPredicate(".*[.]port[.]Bucket[.]putConditionally.*"))
        .check(CORE);
  }

  /** That package cannot reach an actor or its mailbox, because no packages form a cycle. */
  @Test
  void keepsCodeThatMayRunDetachedInItsOwnPackage() {
    noClasses()
        .that()
        .resideOutsideOfPackage(Work.class.getPackageName())
        .should()
        .beAssignableTo(Work.class)
        .orShould()
        .implement(Turn.class)
        .check(CORE);
  }

  private static void forbidTypes(String namePattern) {
    noClasses().should().dependOnClassesThat().haveNameMatching(namePattern).check(CORE);
  }

  private static void forbidAccess(String targetPattern) {
    noClasses().should().accessTargetWhere(createTargetPredicate(targetPattern)).check(CORE);
  }

  private static DescribedPredicate<JavaAccess<?>> createTargetPredicate(String targetPattern) {
    var pattern = Pattern.compile(targetPattern);
    return DescribedPredicate.describe(
        "the target matches " + targetPattern,
        access -> pattern.matcher(access.getTarget().getFullName()).matches());
  }
}
