//! Measures for how long the machine does not run a thread, independently of the programs under test.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::measured_feed::Task;

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A shorter time between two ticks is ordinary scheduling.
const MIN_PAUSE: Duration = Duration::from_millis(100);

pub struct MachinePauses {
    /// The time of the latest tick, and the sum of the pauses before it.
    state: Arc<Mutex<(Instant, Duration)>>,
    _task: Task,
}

impl MachinePauses {
    pub fn start() -> Self {
        let state = Arc::new(Mutex::new((Instant::now(), Duration::ZERO)));
        let task_state = Arc::clone(&state);
        let _task = Task::spawn(TICK_INTERVAL, move || {
            let mut state = task_state.lock().unwrap();
            *state = (Instant::now(), sum_pauses(*state));
        });
        Self { state, _task }
    }

    /// The sum since the start, with a pause that has not ended.
    pub fn get_total(&self) -> Duration {
        sum_pauses(*self.state.lock().unwrap())
    }
}

fn sum_pauses((tick_time, total): (Instant, Duration)) -> Duration {
    let gap = Some(tick_time.elapsed()).filter(|gap| *gap >= MIN_PAUSE);
    total + gap.unwrap_or_default()
}
