package lamplighter.simulator.fault;

import java.util.List;
import java.util.stream.Stream;

/** One kind of trouble. It picks its own victim, length and strength. */
public sealed interface Fault
        permits RegistryFault,
                BoxFault,
                EdgeFault,
                PathFault,
                StoreFault,
                OperatorAct,
                AppChange,
                Redefinition,
                JobFault,
                KeeperFault,
                EditFault,
                Damage,
                CombinedFault,
                Relocation {
    List<Fault> ALL = Stream.<Fault[]>of(
                    BoxFault.values(),
                    EdgeFault.values(),
                    PathFault.values(),
                    StoreFault.values(),
                    OperatorAct.values(),
                    AppChange.values(),
                    Redefinition.values(),
                    Damage.values(),
                    CombinedFault.values())
            .flatMap(Stream::of)
            .toList();

    void strike(FaultSchedule schedule);
}
