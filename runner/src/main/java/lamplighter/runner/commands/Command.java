package lamplighter.runner.commands;

import com.google.common.base.Suppliers;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.linux.StopSignal;
import lamplighter.runner.output.OutputPipes;
import lamplighter.runner.process.AppLimits;
import lamplighter.runner.process.LateEnvironment;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunKind;
import lamplighter.runner.users.AppUser;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code --app-command} or {@code --app-prepare}. The run ends when the program does.
 *
 * @param user null for the agent's own
 */
public record Command(String program, @Nullable AppUser user) implements RunKind, RunKind.Settings {
    /** The agent's working folder may be closed to the app's user, or lie below a closed one. So it is entered anew, by its path. */
    private static final List<String> IN_A_USABLE_FOLDER =
            List.of("/bin/sh", "-c", "cd \"${PWD:-/}\" 2>/dev/null || cd /; exec \"$@\"", "sh");

    /** Made only in a guard. */
    private static final Supplier<NewGroups> NEW_GROUPS = Suppliers.memoize(NewGroups::new);

    @Override
    public RunKind create(Enclosures enclosures, Scheduler thread) {
        var _ = NEW_GROUPS.get(); // Its threads are started while there is room for them.
        if (user != null) {
            user.warnOfClosedProgram(program);
        }
        return this;
    }

    @Override
    public boolean mayStray() {
        return user == null || user.isRoot();
    }

    @Override
    public void start(LiveRun live) throws IOException {
        asItsUser(live, asUser -> {
            live.limitIfPossible();
            execute(live, asUser, live.run().allVariables(), true);
            live.started("127.0.0.1:" + live.run().port(), () -> live.terminate(StopSignal.TERM));
            live.endWhenOutOfMemory();
            live.watchForDaemons();
        });
    }

    /** For a program that serves nothing. Only its standard error is logged.
     *
     * @param asTheApp whether it has the app's rights and no more, so that it may be given the app's own variables
     */
    public void runToItsEnd(LiveRun live, boolean asTheApp) throws IOException {
        Map<String, String> variables =
                asTheApp ? live.run().allVariables() : live.run().environment();
        asItsUser(live, asUser -> execute(live, asUser, variables, false));
    }

    /** Goes on with the start of a command line that executes the rest as the app's user, whose record is on a disk. */
    private void asItsUser(LiveRun live, LiveRun.Next<List<String>> then) throws IOException {
        if (user == null) {
            then.take(List.of("setpriv", "--no-new-privs", "--"));
        } else {
            Run run = live.run();
            live.afterDisk(() -> user.commandLine(run.appId(), run.app(), program), then);
        }
    }

    private void execute(LiveRun live, List<String> asUser, Map<String, String> variables, boolean logsOutput)
            throws IOException {
        var tools = new ArrayList<>(AppLimits.commandLine());
        tools.addAll(asUser);
        if (user != null) {
            tools.addAll(IN_A_USABLE_FOLDER);
        }
        try (var output = new OutputPipes()) {
            live.output().read(output);
            live.endWith(NEW_GROUPS
                    .get()
                    .spawn(
                            live.enclosure(),
                            LateEnvironment.command(tools, variables, program)
                                    .redirectInput(new File("/dev/null"))
                                    .redirectOutput(logsOutput ? output.stdout() : Redirect.DISCARD)
                                    .redirectError(output.stderr())));
        }
    }
}
