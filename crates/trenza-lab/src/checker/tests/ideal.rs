//! The monitor's age beside that of an ideal sender.

use super::*;
use crate::checker::ideal::IdealSender;
use crate::time::{MILLISECOND, from_seconds, to_milliseconds};

fn create_fault_plan(fault: &str) -> Plan {
    create_plan(&format!("[[faults]]\nat_s = 10\nduration_s = 5\n{fault}"))
}

/// The ideal age of the monitor's last message before `time_s`.
fn measure_ideal_age_ms(fault: &str, time_s: f64) -> f64 {
    let plan = create_fault_plan(fault);
    let flow = plan.get_flow(MONITOR);
    let mut sender = IdealSender::new(&plan, &plan.find_usability(0), &flow);
    let mut age = 0;
    for message in 0..flow.count_units_before(from_seconds(time_s)) {
        let time = flow.get_generation_time(message).unwrap();
        age = sender.send_message(time, 100) - time;
    }
    to_milliseconds(age)
}

#[test]
fn excess_omits_the_time_without_a_link() {
    let plan = create_fault_plan("kind = 'link_down'");
    let recording =
        delivery::record_stall(&plan, MONITOR, 9900 * MILLISECOND..15_400 * MILLISECOND);
    let excess_ms = measure_metric(&plan, &recording, Metric::MonitorAgeAboveIdealMs);
    assert!((480.0..=500.0).contains(&excess_ms), "{excess_ms}");
}

#[test]
fn ideal_sender_takes_the_link_that_delivers_first() {
    let weaken = |values| format!("kind = 'set_link'\nlinks = ['cellular_a']\nvalues = {values}");
    for (fault, time_s, expected_ms) in [
        // The feed has 40 kbit/s, and the satellite link delivers it in 303 ms.
        (weaken("{ uplink_kbit_s = 16 }"), 9.0, 20.0..21.0),
        (weaken("{ uplink_kbit_s = 16 }"), 14.0, 263.0..304.0),
        (weaken("{ uplink_kbit_s = 80 }"), 14.0, 29.0..31.0),
        (weaken("{ rtt_ms = 6000 }"), 14.0, 303.0..304.0),
        (weaken("{ random_loss_percent = 50 }"), 14.0, 20.0..21.0),
        ("kind = 'link_down'".to_owned(), 14.0, 1020.0..1130.0),
        (
            "kind = 'node_crash'\nnode_index = 0".to_owned(),
            14.0,
            1000.0..1021.0,
        ),
    ] {
        let age_ms = measure_ideal_age_ms(&fault, time_s);
        assert!(expected_ms.contains(&age_ms), "{fault}: {age_ms} ms");
    }
}
