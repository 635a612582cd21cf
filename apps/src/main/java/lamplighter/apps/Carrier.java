package lamplighter.apps;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.link.Refusal;

/**
 * A retired agent, as the acting one sees it. Each request that it still carries has a stand-in among the box's own, so that it keeps
 * its app awake, is waited for in a move, and ends with the lease, by the same code as any other. For the traffic thread.
 */
public final class Carrier {
    private final long process;
    private final Consumer<RequestNote> orders;
    private final Map<Integer, StandIn> requests = new TreeMap<>();

    /** Those that it has been told to end, and has not yet answered for. */
    private final Set<Integer> unconfirmed = new HashSet<>();

    public Carrier(long process, Consumer<RequestNote> orders) {
        this.process = process;
        this.orders = orders;
    }

    public void heard(RequestNote news) {
        if (news.what() == RequestNote.What.ENDED) {
            unconfirmed.remove(news.number());
        }
        StandIn request = requests.get(news.number());
        if (request != null && news.what() == RequestNote.What.REPLIED) {
            request.noteReply(news.reply());
        } else if (request != null) {
            if (news.why().equals(RequestNote.FINISHED)) {
                request.noteFinished();
            }
            request.end();
        }
    }

    /** It has no request left, or has died. */
    public void finished() {
        unconfirmed.clear();
        List.copyOf(requests.values()).forEach(StandIn::end);
    }

    boolean hasObeyed() {
        return unconfirmed.isEmpty();
    }

    AppRequest standIn(Gate gate, AppTenure tenure, SavedApp.Request saved) {
        var request = new StandIn(gate, tenure, saved);
        request.noteReply(saved.reply());
        requests.put(saved.number(), request);
        return request;
    }

    /** One of its requests. */
    final class StandIn extends AppRequest {
        private final SavedApp.Request saved;
        private boolean isToldOfLapse;

        private StandIn(Gate gate, AppTenure tenure, SavedApp.Request saved) {
            super(gate, tenure, saved.route());
            this.saved = saved;
        }

        SavedApp.Request passOn() {
            return save(process, saved.number());
        }

        private void end() {
            if (requests.remove(saved.number(), this)) {
                noteEnded();
            }
        }

        /** At once, so that a stalled carrier holds up no stop. */
        private void endBy(RequestNote order) {
            if (!hasEnded()) {
                unconfirmed.add(saved.number());
            }
            orders.accept(order);
            end();
        }

        @Override
        boolean mayStillBeRelayed() {
            return unconfirmed.contains(saved.number());
        }

        @Override
        protected void fail(String why) {
            endBy(new RequestNote(saved.number(), RequestNote.What.FAIL, ReplyKind.NONE, why));
        }

        @Override
        protected void cutOff() {
            endBy(new RequestNote(saved.number(), RequestNote.What.CUT_OFF));
        }

        @Override
        protected void goAway() {
            orders.accept(new RequestNote(saved.number(), RequestNote.What.GO_AWAY));
        }

        @Override
        protected void refuse(Refusal why, String detail) {
            cutOff();
        }

        @Override
        protected void refuseForApp(String reason, String detail) {
            cutOff();
        }

        /** Its carrier checks the lease for itself. */
        @Override
        protected void resumeReply() {
            isToldOfLapse = false;
        }

        /** Only its carrier knows whether it has an acknowledged upload, which goes on. So it ends here only once the carrier says so. */
        @Override
        protected void failForLapse() {
            if (isReopenedByClient()) {
                super.failForLapse();
            } else if (!isToldOfLapse) {
                isToldOfLapse = true;
                orders.accept(
                        new RequestNote(saved.number(), RequestNote.What.FAIL, ReplyKind.NONE, RequestNote.LAPSED));
            }
        }

        @Override
        protected String kind() {
            return saved.kind();
        }

        @Override
        protected boolean takePlace(boolean toWait) {
            return true;
        }

        @Override
        protected Duration edgesReplyTimeout() {
            return Duration.ZERO;
        }

        @Override
        protected boolean isPatient() {
            return false;
        }

        @Override
        protected boolean hasEnded() {
            return !requests.containsKey(saved.number());
        }
    }
}
