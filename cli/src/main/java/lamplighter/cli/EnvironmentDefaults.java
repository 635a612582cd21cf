package lamplighter.cli;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Gives every flag a variable: {@code --idle-timeout} is {@code LAMPLIGHTER_IDLE_TIMEOUT}. The flag wins. */
record EnvironmentDefaults(Map<String, String> environment, List<String> arguments) implements IDefaultValueProvider {
    /** A box tells each app its name and box in these. A command that the app runs must not take them for its flags. */
    private static final List<String> GIVEN_TO_APPS = List.of("LAMPLIGHTER_APP", "LAMPLIGHTER_BOX");

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String flag = option.longestName();
        String variable = "LAMPLIGHTER_" + flag.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
        if (GIVEN_TO_APPS.contains(variable) && environment.keySet().containsAll(GIVEN_TO_APPS)) {
            return null;
        }
        String value = environment.get(variable);
        // Picocli sets a switch to the opposite of its default, so one that is given must have none.
        if (value == null || value.isEmpty() || isGiven(flag)) {
            return null;
        }
        return !option.typeInfo().isBoolean()
                ? value
                : switch (value.toLowerCase(Locale.ROOT)) {
                    case "1", "yes", "on" -> "true";
                    case "0", "no", "off" -> "false";
                    default -> value;
                };
    }

    /** Nothing after {@code --} is a flag. */
    private boolean isGiven(String flag) {
        return arguments.stream().takeWhile(word -> !word.equals("--")).anyMatch(flag::equals);
    }
}
