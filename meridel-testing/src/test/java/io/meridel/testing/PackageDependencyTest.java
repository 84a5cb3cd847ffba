package io.meridel.testing;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** This module depends on all modules of the product. */
class PackageDependencyTest {
  /** A composition root uses all parts, so this also keeps the parts from using their root. */
  @Test
  void packagesHaveNoCycle() {
    slices()
        .matching("io.meridel.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.meridel"));
  }
}
