package lamplighter.simulator.check;

/** States that are hard to reach, and are counted to show that a campaign has. */
public enum Milestone {
    STATE_PAGE_STORED,
    INNER_PAGE_STORED,
    STATE_PAGE_SWEPT,
    FENCES_FOLDED,
    APP_CHANGED_SLOT,
    APP_GAVE_WAY,
    EARLY_RUN_ADOPTED,
    EARLY_RUN_LOST,
    KILLED_FOR_MEMORY,
    APP_HELD_BACK,
    TAKER_WAS_READY
}
