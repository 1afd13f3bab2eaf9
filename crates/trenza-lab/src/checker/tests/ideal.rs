//! The monitor's age beside that of an ideal sender.

use super::*;
use crate::time::{MILLISECOND, SECOND};

/// The ideal age of the last message before `time_s`, from a run in which each is read after 10 s.
fn measure_ideal_age_ms(fault: &str, time_s: f64) -> f64 {
    let plan = create_plan(&format!(
        "[[faults]]\nat_s = 10\nduration_s = 5\n{fault}\n\
         [[checks]]\nlevel = 'goal'\nmetric = 'monitor_age_above_ideal_ms'\nmin = 0\n\
         window_s = [{:?}, {time_s:?}]",
        time_s - 0.02
    ));
    let recording = record_deliveries(&plan, |_, generated| generated + 10 * SECOND);
    let excess_ms = measure_check(&plan, &recording, plan.scenario.checks[0].clone());
    (10 * SECOND / MILLISECOND) as f64 - excess_ms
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
