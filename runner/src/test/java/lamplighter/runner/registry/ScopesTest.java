package lamplighter.runner.registry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScopesTest {
    @ParameterizedTest
    @CsvSource({
        "shop, docker.io/library/shop",
        "team/shop, docker.io/team/shop",
        "docker.io/shop, docker.io/library/shop",
        "index.docker.io/team/shop, docker.io/team/shop",
        "localhost/shop, localhost/shop",
        "registry.example:5000/a/b, registry.example:5000/a/b"
    })
    void aNameIsReadAsDockerDoes(String name, String full) {
        assertThat(Scopes.fullName(name)).isEqualTo(full);
    }

    @Test
    void theNarrowestScopeComesFirst() {
        assertThat(Scopes.of("a.b.example:5000/team/shop"))
                .containsExactly(
                        "a.b.example:5000/team/shop",
                        "a.b.example:5000/team",
                        "a.b.example:5000",
                        "*.b.example",
                        "*.example");
    }
}
