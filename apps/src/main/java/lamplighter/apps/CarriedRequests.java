package lamplighter.apps;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The requests that stay with an agent as it retires. From then on the acting agent says when they must end: see {@link Carrier}. */
public final class CarriedRequests {
    private final long process;
    private final List<AppRequest> requests = new ArrayList<>();

    public CarriedRequests(long process) {
        this.process = process;
    }

    SavedApp.Request add(AppRequest request) {
        if (request instanceof Carrier.StandIn ofAnother) {
            return ofAnother.passOn();
        }
        requests.add(request);
        return request.save(process, requests.size() - 1);
    }

    /** On the traffic thread, before any other task. */
    public void reportTo(Consumer<RequestNote> news) {
        for (int i = 0; i < requests.size(); i++) {
            int number = i;
            requests.get(i)
                    .whenReplying(kind -> news.accept(new RequestNote(number, RequestNote.What.REPLIED, kind, "")));
            AppRequest request = requests.get(i);
            request.whenEnded(() -> news.accept(new RequestNote(
                    number,
                    RequestNote.What.ENDED,
                    AppRequest.ReplyKind.NONE,
                    request.isFinished() ? RequestNote.FINISHED : "")));
        }
    }

    /** On the traffic thread. */
    public void obey(RequestNote order) {
        AppRequest request = requests.get(order.number());
        if (!request.hasEnded()) {
            switch (order.what()) {
                case FAIL -> {
                    if (order.why().equals(RequestNote.LAPSED)) {
                        request.failForLapse();
                    } else {
                        request.fail(order.why());
                    }
                }
                case CUT_OFF -> request.cutOff();
                case GO_AWAY -> request.goAway();
                case REPLIED, ENDED -> {}
            }
        }
    }
}
