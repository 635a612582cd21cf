package lamplighter.simulator.fleet;

import java.util.Arrays;
import lamplighter.protocol.state.app.Definition;

/** How the code in an app's image behaves. The image's tag says which, as in {@code image=shop:CRASHES}. */
public enum Release {
    GOOD,
    /** It exits at the end of its start. */
    CRASHES,
    NEVER_LISTENS,
    /** It never listens, and exits with status 0 after as long as its {@link JobSpec} says. */
    JOB,
    FAILING_JOB,
    /** Its tag can be looked up, but no registry has its layers. */
    MISSING,
    /** No registry has its tag. */
    UNKNOWN,
    /** Soon after it has started, its box goes down. */
    HARMFUL;

    public static Release of(Definition definition) {
        String image = definition.image().orElse("");
        return Arrays.stream(values())
                .filter(release -> image.endsWith(":" + release))
                .findFirst()
                .orElse(GOOD);
    }

    public String image(String name) {
        return name + ":" + this;
    }

    boolean canBeFetched() {
        return this != MISSING && this != UNKNOWN;
    }

    public boolean starts() {
        return this == GOOD || this == HARMFUL;
    }
}
