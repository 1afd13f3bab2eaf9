//! Where a reset would bring a connection to another instance of its service.
//!
//! Invariant: an alternative exists only while the control stream that has reported it does.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex};

use trenza_wire::control::Subject;

/// The number of reports for each service, with the name of a vehicle if they apply to it alone.
#[derive(Default)]
pub struct Alternatives(Mutex<HashMap<Subject, usize>>);

/// One control stream's reports. Dropping it withdraws them.
pub struct AlternativeReports {
    table: Arc<Alternatives>,
    subjects: Vec<Subject>,
}

impl Alternatives {
    pub fn create_reports(self: &Arc<Self>) -> AlternativeReports {
        AlternativeReports {
            table: Arc::clone(self),
            subjects: Vec::new(),
        }
    }

    pub(super) fn has_alternative(&self, service: &str, vehicle: Option<&str>) -> bool {
        let counts = self.0.lock().unwrap();
        [None, vehicle]
            .iter()
            .any(|name| counts.contains_key(&Subject::new(service, *name)))
    }

    fn remove_report(&self, subject: Subject) {
        if let Entry::Occupied(mut entry) = self.0.lock().unwrap().entry(subject) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

impl AlternativeReports {
    pub fn set_report(&mut self, subject: Subject, exists: bool) {
        match self.subjects.iter().position(|each| *each == subject) {
            Some(index) if !exists => self.table.remove_report(self.subjects.swap_remove(index)),
            None if exists => {
                let mut counts = self.table.0.lock().unwrap();
                *counts.entry(subject.clone()).or_default() += 1;
                self.subjects.push(subject);
            }
            _ => {}
        }
    }
}

impl Drop for AlternativeReports {
    fn drop(&mut self) {
        (self.subjects.drain(..)).for_each(|subject| self.table.remove_report(subject));
    }
}
