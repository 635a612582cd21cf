package lamplighter.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directions in which the code may depend. */
class ArchitectureTest {
    private static final String PROTOCOL = "lamplighter.protocol..";
    private static final String[] WITHOUT_IO = {
        PROTOCOL, "lamplighter.apps..", "lamplighter.operator..", "lamplighter.volume.."
    };
    private static final JavaClasses SHIPPED = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("lamplighter");

    @Test
    void modulesDependInwards() {
        var modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : "protocol apps operator volume s3 node keeper transport runner box edge store drill cli"
                .split(" ", -1)) {
            modules = modules.layer(module).definedBy("lamplighter." + module + "..");
        }
        modules.whereLayer("protocol")
                .mayNotAccessAnyLayer()
                .whereLayer("apps")
                .mayOnlyAccessLayers("protocol", "volume")
                .whereLayer("operator")
                .mayOnlyAccessLayers("protocol", "volume")
                .whereLayer("volume")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("keeper")
                .mayOnlyAccessLayers("protocol", "volume", "s3", "node")
                .whereLayer("s3")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("node")
                .mayOnlyAccessLayers("protocol", "volume", "operator", "s3")
                .whereLayer("transport")
                .mayOnlyAccessLayers("protocol", "node")
                .whereLayer("runner")
                .mayOnlyAccessLayers("protocol", "apps", "volume", "s3", "node", "keeper")
                .whereLayer("box")
                .mayOnlyAccessLayers("protocol", "apps", "operator", "s3", "node", "transport", "keeper", "runner")
                .whereLayer("edge")
                .mayOnlyAccessLayers("protocol", "operator", "s3", "node", "transport")
                .check(SHIPPED);
    }

    /** Whatever lies outside kernel and state is a role, so a new role needs no line here. */
    @Test
    void kernelAndStateUseNoRole() {
        String kernel = "lamplighter.protocol.kernel..";
        String state = "lamplighter.protocol.state..";
        var aboveKernel = resideInAPackage(PROTOCOL).and(resideOutsideOfPackage(kernel));
        noClasses()
                .that()
                .resideInAPackage(kernel)
                .should()
                .dependOnClassesThat(aboveKernel)
                .check(SHIPPED);
        noClasses()
                .that()
                .resideInAPackage(state)
                .should()
                .dependOnClassesThat(aboveKernel.and(resideOutsideOfPackage(state)))
                .check(SHIPPED);
    }

    /** A mistake shared with the code under test would go unseen. */
    @ParameterizedTest
    @ValueSource(strings = {"lamplighter.store..", "lamplighter.drill.."})
    void theStoreAndTheDrillShareNoCode(String module) {
        noClasses()
                .that()
                .resideInAPackage(module)
                .should()
                .dependOnClassesThat(resideInAPackage("lamplighter..").and(resideOutsideOfPackage(module)))
                .check(SHIPPED);
        noClasses()
                .that()
                .resideOutsideOfPackages(module, "lamplighter.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(module)
                .check(SHIPPED);
    }

    @Test
    void theProtocolHasNoFilesSocketsOrThreads() {
        noClasses()
                .that()
                .resideInAnyPackage(WITHOUT_IO)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        String.join(
                                "|",
                                "io\\.netty\\..*",
                                "java\\.io\\.(File|RandomAccessFile).*",
                                "java\\.nio\\.(file|channels)\\..*",
                                "java\\.net\\.(?!IDN$).*",
                                "java\\.lang\\.(Thread|Process|Runtime$).*",
                                "java\\.util\\.Timer",
                                "java\\.util\\.concurrent\\.(Executors|.*Pool.*|.*ExecutorService|.*Blocking.*|CountDownLatch|Semaphore)"))
                .check(SHIPPED);
    }

    /** Otherwise one seed would not give one trace in the simulator. */
    @Test
    void theProtocolIsHandedItsTimeAndRandomness() {
        String forbidden = String.join(
                "|",
                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty|out|err|identityHashCode).*",
                "java\\.time\\..*\\.(now|system.*)\\(.*",
                "java\\.lang\\.Math\\.random.*",
                "java\\.util\\.UUID\\.randomUUID.*",
                "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
                "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
                "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
                ".*\\.(SecureRandom|ThreadLocalRandom)\\..*",
                ".*\\.parallel(Stream)?\\(\\)",
                "java\\.util\\.concurrent\\.Completable.*\\.(.*Async|.*Timeout|delayedExecutor)\\(.*");
        noClasses()
                .that()
                .resideInAnyPackage(WITHOUT_IO)
                .should()
                .accessTargetWhere(describe(
                        "the target uses a real clock, an unseeded generator or a shared pool",
                        (JavaAccess<?> access) ->
                                access.getTarget().getFullName().matches(forbidden)))
                .check(SHIPPED);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("lamplighter.(**)").should().beFreeOfCycles().check(SHIPPED);
    }
}
