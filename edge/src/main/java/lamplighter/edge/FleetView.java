package lamplighter.edge;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.edge.admin.Fleet;
import lamplighter.protocol.routing.ControlPlane;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The control plane, as the API sees it. */
record FleetView(ControlPlane control) implements Fleet {
    @Override
    public Roster roster() {
        return control.roster();
    }

    @Override
    public @Nullable String trouble() {
        return control.trouble();
    }

    @Override
    public boolean hears(Member member) {
        return control.hears(member);
    }

    @Override
    public String releaseOf(Member member) {
        return control.releaseOf(member);
    }

    @Override
    public FailingApps failingOn(Member member) {
        return control.failingOn(member);
    }

    @Override
    public Router.@Nullable Holder holder(int slot) {
        return control.router().holder(slot);
    }

    @Override
    public Decision peek(String hostname) {
        return control.router().peek(hostname);
    }

    @Override
    public Supplier<Decision> lookUp(String hostname) {
        return control.router().lookUp(hostname);
    }

    @Override
    public BooleanSupplier readsCatalog() {
        long read = control.catalog().nextRead();
        control.catalog().readSoon();
        return () -> control.catalog().hasRead(read);
    }

    @Override
    public @Nullable Mapping mapping(String hostname) {
        return control.catalog().lookup(hostname);
    }

    @Override
    public List<AppRow> arrived() {
        Catalog view = control.catalog().view();
        return view == null ? List.of() : view.head().arrived();
    }

    @Override
    public SlotCounts counts() {
        Catalog view = control.catalog().view();
        return view == null ? SlotCounts.NONE : view.head().counts();
    }

    @Override
    public long catalogVersion() {
        Catalog view = control.catalog().view();
        return view == null ? 0 : view.head().version();
    }

    @Override
    public Iterable<HostRow> rows() {
        Catalog view = control.catalog().view();
        return view == null ? List.of() : () -> view.hosts().iterator();
    }
}
