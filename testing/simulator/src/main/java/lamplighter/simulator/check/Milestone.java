package lamplighter.simulator.check;

/** States that are hard to reach, and are counted to show that a campaign has. */
public enum Milestone {
    STATE_PAGE_STORED,
    INNER_PAGE_STORED,
    STATE_PAGE_SWEPT,
    FENCES_FOLDED,
    APP_CHANGED_SLOT,
    APP_GAVE_WAY,
    KILLED_FOR_MEMORY,
    APP_HELD_BACK,
    TAKER_WAS_READY
}
