package lamplighter.simulator.fleet;

import java.util.Arrays;
import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.volume.Snapshot;
import org.jspecify.annotations.Nullable;

/** Passes everything on to each observer, in the order in which they came. */
final class Observers implements Observer {
    private Observer[] all = {};

    void add(Observer observer) {
        all = Arrays.copyOf(all, all.length + 1);
        all[all.length - 1] = observer;
    }

    @Override
    public void stepped(Agent agent) {
        for (Observer observer : all) {
            observer.stepped(agent);
        }
    }

    @Override
    public void heldInVain(Agent agent, AppTenure app) {
        for (Observer observer : all) {
            observer.heldInVain(agent, app);
        }
    }

    @Override
    public void reported(Machine machine, Event event, String message) {
        for (Observer observer : all) {
            observer.reported(machine, event, message);
        }
    }

    @Override
    public void noticed(Agent agent, String app) {
        for (Observer observer : all) {
            observer.noticed(agent, app);
        }
    }

    @Override
    public void couldNotFetch(Agent agent, AppRef app, Definition version) {
        for (Observer observer : all) {
            observer.couldNotFetch(agent, app, version);
        }
    }

    @Override
    public void drained(Agent agent) {
        for (Observer observer : all) {
            observer.drained(agent);
        }
    }

    @Override
    public void forwarded(EdgeMachine edge, Decision.Forward route) {
        for (Observer observer : all) {
            observer.forwarded(edge, route);
        }
    }

    @Override
    public void withdrew(String edge, ToBox.Withdrawal withdrawal) {
        for (Observer observer : all) {
            observer.withdrew(edge, withdrawal);
        }
    }

    @Override
    public void admitted(Agent agent, Decision.Forward route, AppTenure app) {
        for (Observer observer : all) {
            observer.admitted(agent, route, app);
        }
    }

    @Override
    public void delivered(Agent agent, Decision.Forward route, AppTenure app) {
        for (Observer observer : all) {
            observer.delivered(agent, route, app);
        }
    }

    @Override
    public void admittedAgain(Agent agent, Decision.Forward route, Decision.Forward before, boolean write) {
        for (Observer observer : all) {
            observer.admittedAgain(agent, route, before, write);
        }
    }

    @Override
    public void refusedThoughSeen(EdgeMachine edge, Decision.Forward route) {
        for (Observer observer : all) {
            observer.refusedThoughSeen(edge, route);
        }
    }

    @Override
    public void calledUnknown(EdgeMachine edge, String hostname, long sentAt) {
        for (Observer observer : all) {
            observer.calledUnknown(edge, hostname, sentAt);
        }
    }

    @Override
    public void startedEarly(Agent agent, Notice notice) {
        for (Observer observer : all) {
            observer.startedEarly(agent, notice);
        }
    }

    @Override
    public void adopted(Agent agent, Notice notice, RunTenure tenure) {
        for (Observer observer : all) {
            observer.adopted(agent, notice, tenure);
        }
    }

    @Override
    public void lostEarlyRun(Agent agent, Notice notice, List<Long> writes) {
        for (Observer observer : all) {
            observer.lostEarlyRun(agent, notice, writes);
        }
    }

    @Override
    public void harmedEarly(Agent agent, Notice notice) {
        for (Observer observer : all) {
            observer.harmedEarly(agent, notice);
        }
    }

    @Override
    public void jobSucceeded(RunTenure run) {
        for (Observer observer : all) {
            observer.jobSucceeded(run);
        }
    }

    @Override
    public void woke(Agent agent, RunTenure app, byte @Nullable [] state) {
        for (Observer observer : all) {
            observer.woke(agent, app, state);
        }
    }

    @Override
    public void workedOn(Agent agent, Route route, AppTenure app) {
        for (Observer observer : all) {
            observer.workedOn(agent, route, app);
        }
    }

    @Override
    public void stoppedInUse(Agent agent, Tenure tenure, AppRef app) {
        for (Observer observer : all) {
            observer.stoppedInUse(agent, tenure, app);
        }
    }

    @Override
    public void cut(Agent agent, Tenure tenure, Route route) {
        for (Observer observer : all) {
            observer.cut(agent, tenure, route);
        }
    }

    @Override
    public void fileWritten(long write, long over) {
        for (Observer observer : all) {
            observer.fileWritten(write, over);
        }
    }

    @Override
    public void fileSaved(long write) {
        for (Observer observer : all) {
            observer.fileSaved(write);
        }
    }

    @Override
    public void fileShown(Agent agent, AppRef app, long write, long askedAt) {
        for (Observer observer : all) {
            observer.fileShown(agent, app, write, askedAt);
        }
    }

    @Override
    public void volumeEdited(String volume, String snapshot) {
        for (Observer observer : all) {
            observer.volumeEdited(volume, snapshot);
        }
    }

    @Override
    public void openingShown(Agent agent, String volume, List<Snapshot> snapshots, long askedAt) {
        for (Observer observer : all) {
            observer.openingShown(agent, volume, snapshots, askedAt);
        }
    }

    @Override
    public void openingFailed(String volume) {
        for (Observer observer : all) {
            observer.openingFailed(volume);
        }
    }

    @Override
    public void committing(RunTenure app, long count) {
        for (Observer observer : all) {
            observer.committing(app, count);
        }
    }

    @Override
    public void committed(RunTenure app, long count, AppTenure.Commit outcome) {
        for (Observer observer : all) {
            observer.committed(app, count, outcome);
        }
    }

    @Override
    public void killedForMemory(Agent agent, AppRef app) {
        for (Observer observer : all) {
            observer.killedForMemory(agent, app);
        }
    }

    @Override
    public void harmed(Agent agent, AppRef app) {
        for (Observer observer : all) {
            observer.harmed(agent, app);
        }
    }

    @Override
    public void asked(DefinitionCommand command) {
        for (Observer observer : all) {
            observer.asked(command);
        }
    }

    @Override
    public void defined(DefinitionCommand command, AppRef app, long givenAt) {
        for (Observer observer : all) {
            observer.defined(command, app, givenAt);
        }
    }

    @Override
    public void gaveWay(Agent agent, AppRef app) {
        for (Observer observer : all) {
            observer.gaveWay(agent, app);
        }
    }

    @Override
    public void neverReady(RunTenure run) {
        for (Observer observer : all) {
            observer.neverReady(run);
        }
    }

    @Override
    public void mayMove(String app) {
        for (Observer observer : all) {
            observer.mayMove(app);
        }
    }

    @Override
    public void confirmed(HostCommand command) {
        for (Observer observer : all) {
            observer.confirmed(command);
        }
    }

    @Override
    public void recovering(boolean done) {
        for (Observer observer : all) {
            observer.recovering(done);
        }
    }

    @Override
    public void backingUp(BackupFolder folder, boolean done) {
        for (Observer observer : all) {
            observer.backingUp(folder, done);
        }
    }

    @Override
    public void acceptingLosses() {
        for (Observer observer : all) {
            observer.acceptingLosses();
        }
    }
}
