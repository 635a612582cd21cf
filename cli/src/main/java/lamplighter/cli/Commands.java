package lamplighter.cli;

import java.util.List;
import lamplighter.box.BoxCommand;
import lamplighter.box.BoxGroupCommand;
import lamplighter.cli.cluster.BackupCommand;
import lamplighter.cli.cluster.ClusterCommand;
import lamplighter.cli.cluster.InitCommand;
import lamplighter.cli.cluster.RecoverCommand;
import lamplighter.cli.cluster.RestoreCommand;
import lamplighter.cli.fleet.BoxesCommand;
import lamplighter.cli.fleet.ConfirmDownCommand;
import lamplighter.cli.fleet.DrainCommand;
import lamplighter.cli.fleet.EvictCommand;
import lamplighter.cli.fleet.StatusCommand;
import lamplighter.cli.fleet.UndrainCommand;
import lamplighter.cli.hosts.AppsCommand;
import lamplighter.cli.hosts.HostsCommand;
import lamplighter.cli.secrets.SecretsCommand;
import lamplighter.cli.up.UpCommand;
import lamplighter.cli.volumes.VolumesCommand;
import lamplighter.drill.CheckCommand;
import lamplighter.drill.DrillCommand;
import lamplighter.drill.fleet.FleetCommand;
import lamplighter.edge.EdgeCommand;
import lamplighter.keeper.KeeperCommand;
import lamplighter.node.doctor.DoctorCommand;
import lamplighter.runner.guard.GuardCommand;
import lamplighter.store.StoreCommand;

/** The subcommands, in the order of the help. A class is loaded only when its command is made. */
final class Commands {
    private static final List<String> NAMES = List.of(
            "up",
            "init",
            "hosts",
            "apps",
            "volumes",
            "secrets",
            "status",
            "boxes",
            "drain",
            "undrain",
            "evict",
            "confirm-down",
            "cluster",
            "doctor",
            "backup",
            "restore",
            "recover",
            "store",
            "edge",
            "box",
            "box-group",
            "guard",
            "keeper",
            "drill",
            "check",
            "fleet",
            "completion");

    private Commands() {}

    /** The command of that name; or else all of them, for the help and for suggestions. */
    static List<Object> forFirstArgument(String argument) {
        List<String> names = NAMES.contains(argument) ? List.of(argument) : NAMES;
        return names.stream().map(Commands::make).toList();
    }

    private static Object make(String name) {
        return switch (name) {
            case "up" -> new UpCommand();
            case "init" -> new InitCommand();
            case "hosts" -> new HostsCommand();
            case "apps" -> new AppsCommand();
            case "volumes" -> new VolumesCommand();
            case "secrets" -> new SecretsCommand();
            case "status" -> new StatusCommand();
            case "boxes" -> new BoxesCommand();
            case "drain" -> new DrainCommand();
            case "undrain" -> new UndrainCommand();
            case "confirm-down" -> new ConfirmDownCommand();
            case "evict" -> new EvictCommand();
            case "cluster" -> new ClusterCommand();
            case "doctor" -> new DoctorCommand();
            case "backup" -> new BackupCommand();
            case "restore" -> new RestoreCommand();
            case "recover" -> new RecoverCommand();
            case "store" -> new StoreCommand();
            case "edge" -> new EdgeCommand();
            case "box" -> new BoxCommand();
            case "box-group" -> new BoxGroupCommand();
            case "guard" -> new GuardCommand();
            case "keeper" -> new KeeperCommand();
            case "drill" -> new DrillCommand();
            case "check" -> new CheckCommand();
            case "fleet" -> new FleetCommand();
            case "completion" -> new CompletionCommand();
            default -> throw new IllegalArgumentException("no command " + name);
        };
    }
}
