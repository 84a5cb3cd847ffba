package io.meridel.core;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator can replay a seed only if the core has no input besides its arguments. */
class ArchitectureTest {
  private static final Set<String> FORBIDDEN_MEMBERS =
      Set.of(
          "java.lang.System.nanoTime",
          "java.lang.System.currentTimeMillis",
          "java.lang.System.identityHashCode",
          "java.lang.System.getenv",
          "java.lang.System.getProperty",
          "java.lang.System.exit",
          "java.lang.System.in",
          "java.lang.System.out",
          "java.lang.System.err",
          "java.lang.Math.random",
          "java.lang.StrictMath.random",
          "java.lang.Object.wait",
          "java.util.UUID.randomUUID",
          "java.util.random.RandomGenerator.getDefault",
          "java.util.random.RandomGenerator.of");
  private static final Set<String> FORBIDDEN_SIGNATURES =
      Set.of(
          "java.util.Random.<init>()",
          "java.util.SplittableRandom.<init>()",
          "java.util.Collections.shuffle(java.util.List)");

  private static final JavaClasses CORE_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(
              "io.meridel.storage",
              "io.meridel.protocol",
              "io.meridel.services",
              "io.meridel.core");

  private static final ArchRule CORE_IS_DETERMINISTIC =
      noClasses()
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(
                      "java.io..",
                      "java.net..",
                      "java.nio.file..",
                      "java.nio.channels..",
                      "java.time..",
                      "java.util.concurrent..",
                      "java.util.logging..",
                      "io.netty..")
                  .and(describe("are not value types", type -> !isValueType(type.getName())))
                  .or(
                      belongToAnyOf(
                          Thread.class,
                          ThreadLocal.class,
                          Runtime.class,
                          ProcessBuilder.class,
                          Timer.class,
                          SecureRandom.class)))
          .orShould()
          .accessTargetWhere(
              describe("reads a clock, the environment or entropy", ArchitectureTest::isForbidden));

  @Test
  void coreHasNoIoThreadsClocksOrUnseededRandomness() {
    CORE_IS_DETERMINISTIC.check(CORE_CLASSES);
  }

  @ParameterizedTest
  @ValueSource(classes = {FileUser.class, ThreadUser.class, ClockUser.class, EntropyUser.class})
  void ruleRejectsPlantedViolation(Class<?> violatingClass) {
    JavaClasses classes = new ClassFileImporter().importClasses(violatingClass);
    assertThat(CORE_IS_DETERMINISTIC.evaluate(classes).hasViolation()).isTrue();
  }

  private static boolean isValueType(String className) {
    return Stream.of(
            IOException.class,
            UncheckedIOException.class,
            java.time.Duration.class,
            java.util.concurrent.TimeUnit.class)
        .anyMatch(type -> type.getName().equals(className));
  }

  private static boolean isForbidden(JavaAccess<?> access) {
    String memberName = access.getName();
    return FORBIDDEN_MEMBERS.contains(access.getTargetOwner().getName() + "." + memberName)
        || FORBIDDEN_SIGNATURES.contains(access.getTarget().getFullName())
        || memberName.equals("parallelStream");
  }

  static final class FileUser {
    boolean hasFile(Path path) {
      return Files.exists(path);
    }
  }

  static final class ThreadUser {
    void startThread(Runnable task) {
      new Thread(task).start();
    }
  }

  static final class ClockUser {
    LongSupplier getClock() {
      return System::nanoTime;
    }
  }

  static final class EntropyUser {
    SplittableRandom createRandom() {
      return new SplittableRandom();
    }
  }
}
