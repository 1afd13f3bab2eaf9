//! The CPU time and memory of each kind of backend process, in a run with the shipped programs.

use std::fmt;

use serde::Serialize;

use crate::checker::resources::{measure_cores, measure_memory};
use crate::plan::Plan;
use crate::recording::ResourceSample;
use crate::time::{Period, from_seconds};

/// What all processes of one kind used together.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ProgramUsage {
    /// `gateways`, `connectors` or `services`. The services are the lab's, and no part of the backend's metrics.
    pub name: &'static str,
    /// From the end of the warm-up to the first fault after it.
    pub before_faults: Option<Usage>,
    /// Without warm-up and drain.
    pub whole_run: Option<Usage>,
}

/// The use of resources in one period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Usage {
    /// User time divided by elapsed time.
    pub user_cpu_cores: f64,
    /// Kernel time divided by elapsed time.
    pub kernel_cpu_cores: f64,
    /// The peak of the summed resident memory. The services' is not measured.
    pub peak_memory_bytes: u64,
}

impl ProgramUsage {
    /// Summarizes the `samples` of the processes called `name`.
    pub fn new(plan: &Plan, name: &'static str, samples: &[ResourceSample]) -> Self {
        let Period { start, end } = plan.steady_period;
        let faults = plan
            .scenario
            .faults
            .iter()
            .map(|fault| from_seconds(fault.at_s));
        let first_fault = faults.filter(|time| *time > start).fold(end, u64::min);
        let measure_usage = |period| {
            let cores = measure_cores(samples, &period)?;
            Some(Usage {
                user_cpu_cores: cores.user,
                kernel_cpu_cores: cores.kernel,
                peak_memory_bytes: measure_memory(samples, &period)?.1,
            })
        };
        Self {
            name,
            before_faults: measure_usage(start..first_fault),
            whole_run: measure_usage(start..end),
        }
    }
}

impl fmt::Display for ProgramUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (period, usage) in [
            ("before the first fault", self.before_faults),
            ("in the whole run", self.whole_run),
        ] {
            let Some(usage) = usage else { continue };
            let (name, kernel) = (self.name, usage.kernel_cpu_cores);
            let cores = usage.user_cpu_cores + kernel;
            write!(
                formatter,
                "The {name} {period}: {cores:.2} cores, {kernel:.2} of them in the kernel"
            )?;
            match usage.peak_memory_bytes >> 20 {
                0 => writeln!(formatter)?,
                memory_mib => writeln!(formatter, ", {memory_mib} MiB")?,
            }
        }
        Ok(())
    }
}
