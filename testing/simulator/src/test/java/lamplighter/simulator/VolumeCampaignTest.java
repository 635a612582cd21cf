package lamplighter.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.simulator.campaign.Campaign;
import lamplighter.simulator.campaign.Trial;
import org.junit.jupiter.api.Test;

class VolumeCampaignTest {
    @Test
    void theFirstSeedsKeepEveryPromiseAndReachEverything() {
        var campaign = new Campaign(Trial.Size.VOLUME);

        campaign.run(1, 300, Runtime.getRuntime().availableProcessors(), 5, _ -> {});

        assertThat(campaign.failures().stream().map(campaign::explain)).isEmpty();
        assertThat(campaign.neverReached()).isEmpty();
    }

    @Test
    void soDoThoseOfFleetsWhoseAppsHaveVolumes() {
        var campaign = new Campaign(Trial.Size.FILES);

        campaign.run(1, 16, Runtime.getRuntime().availableProcessors(), 5, _ -> {});

        assertThat(campaign.failures().stream().map(campaign::explain)).isEmpty();
        assertThat(campaign.neverReached()).isEmpty();
    }

    @Test
    void aSeedGivesOneTrace() {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();

        var _ = Trial.run(3, Trial.Size.VOLUME, first::add);
        var _ = Trial.run(3, Trial.Size.VOLUME, second::add);

        assertThat(second).hasSizeGreaterThan(100).isEqualTo(first);
    }
}
