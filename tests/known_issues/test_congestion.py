"""Open bugs of congestion control, of backlogs, of the standby connection and of data use."""

import pytest
from entries import create_lab_run, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("congestion.check_feed_beside_download_on_slow_uplink"),
    create_regression("congestion.check_standard_beside_queue_on_cheapest_link"),
    create_regression("congestion.check_upload_rate_with_jitter"),
    create_regression("congestion.check_upload_after_longer_route_of_all_vehicles"),
    create_regression("congestion.check_bulk_beside_lossy_cheapest_link"),
    create_lab_run("upgrade_in_a_full_cell", "simulate known_issues/upgrade_in_a_full_cell 5102 1 2", "flows stall after the move", strict=True),
    create_lab_run("acknowledgments_of_74_downloads", "simulate known_issues/acknowledgments_of_74_downloads 1 2", "downloads stall", strict=True),
    create_lab_run("many_flows_at_a_cell_edge", "simulate known_issues/many_flows_at_a_cell_edge 1 2 3", "flows stall on the weak link", strict=True),
    create_regression("backlogs.check_video_beside_stopped_reader"),
    create_regression("backlogs.check_transfer_beside_stopped_reader"),
    create_regression("standby.check_new_connections_after_loss_of_connector"),
    create_regression("standby.check_standby_site_on_backup_links"),
    create_regression("idle_usage.check_idle_usage_with_link_costs"),
    create_regression("idle_usage.check_idle_usage_with_dead_gateway"),
    create_regression("idle_usage.check_idle_usage_on_lossy_satellite"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_congestion(command: list[str]) -> None:
    run_entry(command)
