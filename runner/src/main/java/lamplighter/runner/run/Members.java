package lamplighter.runner.run;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** How another process than the guard can tell what belongs to a run. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface Members {
    /** All that is in the cgroup of that folder, or beneath it. Cgroup v1 has other folders, by controller. */
    record OfCgroup(String folder, Map<String, String> legacy) implements Members {
        /** The child into which the guard puts processes. A container's never leave it. */
        public static final String MAIN = "main";
    }

    record OfProcessGroups(List<Long> ids) implements Members {}
}
