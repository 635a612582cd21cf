package lamplighter.edge;

import lamplighter.node.HostPort;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags by which an edge takes boxes that dial out. */
final class BoxPortOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--box-listen",
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "Where boxes with --dial-out connect. Nobody else is let in.")
    @Nullable
    HostPort listen;

    @Option(
            names = "--box-advertise",
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "That address as boxes see it, which must lead to this edge alone (default: --box-listen).")
    private @Nullable HostPort advertise;

    /** What boxes are to dial, or null if this edge takes none. Refuses flags that could not work. */
    @Nullable
    String address() {
        if (listen == null) {
            require(advertise == null, "--box-advertise needs --box-listen");
            return null;
        }
        HostPort address = advertise == null ? listen : advertise;
        require(listen.port() != 0 && address.port() != 0, "--box-listen and --box-advertise need a port other than 0");
        require(
                !address.host().matches("[0.:]+"),
                "Boxes cannot connect to " + address + ": give this edge's own address as --box-advertise HOST:PORT");
        return address.toString();
    }

    private void require(boolean holds, String complaint) {
        if (!holds) {
            throw new ParameterException(command.commandLine(), complaint);
        }
    }
}
