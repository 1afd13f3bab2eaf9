"""Open bugs and regression checks of many flows and random schedules."""

import pytest
from entries import create_lab_regression, create_lab_run, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("stalls.check_feed_beside_open_transfers"),
    create_lab_regression("feed_at_earlier_overlapping_faults", "explore 771001562 771000908 771000960 771001757 961000088 961000113 961000218 961000237"),
    create_lab_regression("challenges_released_by_a_stall", "simulate regressions/challenges_released_by_a_stall 78 90"),
    create_lab_regression("announcement_seen_as_a_copy", "simulate regressions/announcement_seen_as_a_copy 60"),
    create_lab_regression("cell_rate_fall", "simulate regressions/cell_rate_fall 21 36 42 49 55"),
    create_lab_regression("dials_into_a_stalled_modem", "simulate known_issues/dials_into_a_stalled_modem 900023888 12 14 15 17 26 27 29 32 35 47 49 53 57 95 109"),
    create_lab_regression("feed_backlog_through_both_gateways", "simulate regressions/feed_backlog_through_both_gateways 16 17 33 38 60"),
    create_lab_run("weakening_link", "explore 20089054 20005102 20069338 901006037 901008551", "stalls when a link's rate or RTT changes", strict=True),
    create_lab_run("crash_or_partition", "explore 20084182 20031185", "stalls after a crash or a partition", strict=True),
    create_lab_run("outages_and_rebindings", "explore 20089500 20030322", "stalls after outages and rebindings", strict=True),
    create_lab_run("other_random_schedules", "explore 752002222 752000569 752003051 752003077 790004588 790005946 790008428", "stalls in schedules that are not classified", strict=True),
    create_lab_run("feed_backlog_beside_many_flows", "explore 782003311", "the feed has not caught up when the run ends", strict=True),
    create_lab_run("gateway_fault_on_long_link", "explore 20060791 784019091", "the vehicle lacks a gateway for 20 s", strict=True),
    create_lab_run("feed_at_overlapping_gateway_faults", "explore 1625002003 1625006482 1625002598 1625000918", "the feed leaves its gateways after the bound", strict=True),
    create_lab_run("many_dials_on_slow_link", "explore 8067711 8083119 8097849", "75 dials take over 30 s", strict=True),
    create_lab_run("handshakes_beside_a_feed", "simulate regressions/handshakes_beside_a_feed 75 84 99 164 195 197 262 305 317 472 599 695", "stalls on some seeds", strict=True),
    create_lab_run("cell_rate_fall_on_rare_seeds", "simulate regressions/cell_rate_fall 9 83", "stalls on some seeds", strict=True),
    create_lab_run("dials_into_a_stalled_modem_on_rare_seeds", "simulate known_issues/dials_into_a_stalled_modem 52 60 62", "stalls on some seeds", strict=True),
    create_lab_run("feed_backlog_through_both_gateways_on_rare_seeds", "simulate regressions/feed_backlog_through_both_gateways 28 56 88 106 135 160", "stalls on some seeds", strict=True),
    create_lab_run("uploads_in_an_upgrade_of_a_saturated_modem", "programs saturated_upgrade 5102", "uploads wait while the feeds catch up"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_flows(command):
    run_entry(command)
