package dev.tenure.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** This module is the first that sees the core, the node and the commands together. */
class PackageCycleTest {
  @Test
  void hasNoCycleBetweenPackages() {
    slices()
        .matching("dev.tenure.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("dev.tenure.core", "dev.tenure.node", "dev.tenure.cli"));
  }
}
