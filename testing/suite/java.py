"""Finds the test classes, and runs them through JUnit's console with the settings that the poms give Maven."""

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from testing.suite.pool import ROOT, Job, isolated

CLASS_PATH = "target/test-class-path"


@dataclass(frozen=True)
class TestClass:
    """A source named `*Test.java`, or `*IT.java` if it starts the built program."""

    module: Path
    source: Path

    @property
    def name(self) -> str:
        """With its package."""
        return ".".join(self.source.relative_to(self.module / "src/test/java").with_suffix("").parts)

    @property
    def tier(self) -> str:
        """Follows from its name and its module, so that no class can be left out of all."""
        if self.name.endswith("IT"):
            return "process"
        return "simulator" if self.module.name == "simulator" else "unit"

    @property
    def runs_containers(self) -> bool:
        """A class that this misses fails when it starts such a box."""
        source = self.source.read_text()
        return self.tier == "process" and (".containers." in self.name or "TestImages" in source)


def test_classes() -> list[TestClass]:
    """Those of every module."""
    modules = [ROOT / str(each.text) for each in ElementTree.parse(ROOT / "pom.xml").iterfind("{*}modules/{*}module")]
    return [
        TestClass(module, source)
        for module in modules
        for source in sorted(module.glob("src/test/java/**/*.java"))
        if source.stem.endswith(("Test", "IT"))
    ]


def maven(name: str, *arguments: str) -> Job:
    """Maven's own JVM mostly waits, and is not worth compiling hard."""
    # With -q, a build that fails for a warning would not show it.
    options = "-XX:TieredStopAtLevel=1 -Dorg.slf4j.simpleLogger.defaultLogLevel=warn "
    options += os.environ.get("MAVEN_OPTS", "")
    return Job(name, ["mvn", "-B", "-T", "1C", *arguments], 2, variables={"MAVEN_OPTS": options})


def build(modules: set[Path]) -> Job:
    """Builds these modules and what they need, without the lint, and writes down each one's class path."""
    listed = ",".join(sorted(str(module.relative_to(ROOT)) for module in modules))
    goals = ["package", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH}"]
    return maven("build", "-Dquick", "-DskipTests", "-pl", listed, "-am", *goals)


def junit(name: str, test: TestClass, arguments: Sequence[str], cores: float, *flags: str) -> Job:
    """One JVM, set up as for that class, which runs what the arguments select."""
    class_path = f"{test.module}/target/test-classes:{test.module}/target/classes:"
    command = [
        f"{os.environ['JAVA_HOME']}/bin/java",
        "-ea",
        *flags,
        *(flag for _, line in _settings(test, "argLine") for flag in line.split()),
        *(f"-D{key}={value}" for key, value in _settings(test, "systemPropertyVariables/*")),
        *("-cp", class_path + (test.module / CLASS_PATH).read_text()),
        *("org.junit.platform.console.ConsoleLauncher", "execute"),
        *("--disable-banner", "--disable-ansi-colors", "--fail-if-no-tests"),
        f"--reports-dir=target/test-reports/{name}",
        *arguments,
    ]
    command = isolated(command) if test.runs_containers else command
    return Job(name, command, cores, test.module, dict(_settings(test, "environmentVariables/*")))


def _settings(test: TestClass, path: str) -> Iterator[tuple[str, str]]:
    plugin = "maven-failsafe-plugin" if test.tier == "process" else "maven-surefire-plugin"
    query = f".//{{*}}plugin[{{*}}artifactId='{plugin}']/{{*}}configuration/{{*}}{path}"
    for folder in ROOT, test.module:
        for each in ElementTree.parse(folder / "pom.xml").iterfind(query):
            yield each.tag.partition("}")[2], (each.text or "").replace("${project.basedir}", str(test.module))
