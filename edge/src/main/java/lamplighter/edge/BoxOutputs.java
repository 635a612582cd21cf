package lamplighter.edge;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import lamplighter.edge.logs.LogSources;
import lamplighter.protocol.routing.ControlPlane;
import lamplighter.protocol.routing.Router;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.call.BoxCalls;
import org.jspecify.annotations.Nullable;

/** The control plane and the boxes, as a reader of apps' output sees them. */
record BoxOutputs(ControlPlane control, BoxCalls calls) implements LogSources {
    @Override
    public @Nullable AppRow app(String name) {
        Catalog view = control.catalog().view();
        return view == null ? null : view.app(name);
    }

    @Override
    public Router.@Nullable Holder holder(int slot) {
        return control.router().holder(slot);
    }

    @Override
    public CompletableFuture<OutputPage> ask(String box, OutputQuery query) {
        Member member = control.roster().named(box);
        if (member == null) {
            return CompletableFuture.failedFuture(new IOException("box " + box + " has left the fleet"));
        }
        var page = new CompletableFuture<OutputPage>();
        Thread.ofVirtual().start(() -> {
            try {
                page.complete(calls.ask(member, OutputQuery.SERVICE, query, OutputPage.class, OutputQuery.TIMEOUT));
            } catch (IOException | RuntimeException e) {
                page.completeExceptionally(e);
            }
        });
        return page;
    }
}
